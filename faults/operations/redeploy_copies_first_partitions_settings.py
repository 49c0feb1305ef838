#!/usr/bin/env python3
"""A deploy that omits --history or --max-bytes keeps the running value, also each partition's own.

A queue runs in two partitions with `--history 30d`. With --way shorter, partition 0 alone is given `--history 1s`.
With --way ends there is no history, and partition 1 alone gets one. The whole is then deployed with a larger fifo
and no such flag. Partition 1 must still have its old step, and record its new one. With --control that deploy is
left out.
"""

import json
import time

from harness.cluster import QUEUE, Cluster, Verdict, options, run, say


def case() -> Verdict:
    chosen = options(way=("shorter", "ends"), control=False)
    divided = "--partitions", 2
    with Cluster(1, "400m") as c:
        shorter = chosen.way == "shorter"
        c.try_deploy("q", QUEUE, *divided, *["--history", "30d"] * shorter).check()
        name, time_kept = ("q@0", "1s") if shorter else ("q@1", "30d")
        c.try_deploy("q", QUEUE, "--name", name, "--history", time_kept, "--yes").check()
        writer = next(name for name in "abcdefgh" if c.put("q@1/in", name, 1, "before").ok)
        if not chosen.control:
            say(c.try_deploy("q", QUEUE.replace("1000", "2000"), *divided, "--yes").check().text)
        c.put("q@1/in", writer, 2, "after").check()
        time.sleep(4)
        steps = json.loads(c.cli("history", "q@1", "--json").check().out)["steps"]
    values = [step["operations"][0]["value"] for step in steps]
    return values == ["before", "after"], f"the history of q@1, which was to be kept for 30 days, has {values}"


if __name__ == "__main__":
    run(case)
