#!/usr/bin/env python3
"""A history stays whole when the parts that recorded it go (docs/history.md, How long steps stay).

--way undeploy: the connector has a part without a port, and is undeployed.
--way key: a deploy ends the partitions and names another key, by which the old steps must be found too.
--way time: a deploy ends the partitions and keeps steps for longer, which applies to the old ones too."""

import time

from harness.cluster import Cluster, Verdict, options, run

BODY = "(in, out) { sync(in, middle) fifo<10>(middle, out) }"
APART = "[{nodes: in, site: a}, {nodes: middle, site: b}, {nodes: out, site: c}]"
SHORT_SECONDS = 15


def case() -> Verdict:
    way = options(way=("undeploy", "key", "time")).way
    with Cluster(3, "512m") as c:
        if way == "undeploy":
            c.try_deploy("c", BODY, "--history", "1d", rules=APART).check()
        else:
            kept = f"{SHORT_SECONDS}s" if way == "time" else "1d"
            c.try_deploy("c", BODY, "--history", kept, "--history-key", "id", "--partitions", 2).check()
        c.cli("put", "c/in", '{"id": 1, "ship": "x"}').check()
        c.cli("take", "c/out").check()
        if way == "undeploy":
            c.cli("undeploy", "c").check()
        else:
            c.try_deploy("c", BODY, "--history", "1d", "--history-key", "ship", "--yes").check()
        time.sleep(SHORT_SECONDS + 3 if way == "time" else 0)
        answer = c.call("history", {"connector": "c"} | ({"key": "x"} if way == "key" else {}))
    steps = len(answer.body.get("steps", []))
    return steps == 2, f"the history has {steps} of 2 steps: {answer}"


if __name__ == "__main__":
    run(case)
