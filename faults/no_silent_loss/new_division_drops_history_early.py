#!/usr/bin/env python3
"""A longer `--history` applies to the old steps too, also if the same deploy divides the connector anew.

docs/history.md: "A failover, a move, a change, a new division into partitions: Stays whole. A change to another
--history applies to the old steps too", and "A step goes after its time, and never earlier".

Two partitions keep steps for 20 s. A deploy keeps them for 5 minutes, and with it
--way count: has three partitions;
--way key: has another key;
--way undeploy: follows an undeploy, and has the same partitions.
--control leaves the partitions as they are. 35 s later all steps must be there."""

import json
import time

from harness.cluster import Cluster, Verdict, now, options, require, require_in_time, run, say

BODY = "(in, out) { fifo<100>(in, out) }"
SHORT_SECONDS = 20
ITEMS = 10


def steps(c: Cluster) -> int:
    return len(c.call("history", {"connector": "c"}).check().body["steps"])


def case() -> Verdict:
    chosen = options(way=("count", "key", "undeploy"), control=False)
    way = "" if chosen.control else chosen.way
    with Cluster(3, "384m") as c:
        c.try_deploy("c", BODY, "--history", f"{SHORT_SECONDS}s", "--partitions", 2, "--key", "id").check()
        began = now()
        c.cli("put", "c/in", feed="".join(json.dumps({"id": n, "ship": n}) + "\n" for n in range(ITEMS))).check()
        c.cli("take", "c/out", "--count", ITEMS).check()
        time.sleep(2)
        if way == "undeploy":
            c.cli("undeploy", "c").check()
        division = "--partitions", 3 if way == "count" else 2, "--key", "ship" if way == "key" else "id"
        say(c.try_deploy("c", BODY, "--history", "5m", *division, "--yes").check().text)
        before = steps(c)
        require_in_time(now() - began < SHORT_SECONDS - 2, "the deploy came too late")
        require(before == 2 * ITEMS, f"the history has {before} steps just after the deploy")
        time.sleep(SHORT_SECONDS + 15)
        after = steps(c)
    return after == before, f"with --history 5m, {after} of {before} steps are left after 35 s"


if __name__ == "__main__":
    run(case)
