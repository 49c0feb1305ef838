#!/usr/bin/env python3
"""A deploy gives no partition a setting that only another one was given (docs/partitions.md).

A queue runs in three partitions with `--history 30d`, and partition 0 alone is given `--history 1s`. Partition 1 is
undeployed, and the whole is deployed again with no such flag. Unless that is refused, partition 1 must keep a step.
"""

import json
import time

from harness.cluster import QUEUE, Cluster, Verdict, run, say


def case() -> Verdict:
    divided = "--partitions", 3
    with Cluster(1, "400m") as c:
        c.try_deploy("q", QUEUE, *divided, "--history", "30d").check()
        c.try_deploy("q", QUEUE, "--name", "q@0", "--history", "1s", "--yes").check()
        c.cli("undeploy", "q@1").check()
        again = c.try_deploy("q", QUEUE, *divided, "--yes")
        say(again.text)
        if "differ in their settings" in again.text:
            c.try_deploy("q", QUEUE, "--name", "q@1", "--history", "30d").check()
        next(name for name in "abcdefghijkl" if c.put("q@1/in", name, 1, 7).ok)
        time.sleep(4)
        steps = json.loads(c.cli("history", "q@1", "--json").check().out)["steps"]
    return len(steps) == 1, f"the history of q@1 has {len(steps)} steps"


if __name__ == "__main__":
    run(case)
