#!/usr/bin/env python3
"""Connectors that an old catalog forgot come back when a later one is put back (operations.md).

Four servers are backed up on "Monday". A queue is deployed and gets three items, and they are backed up on "Tuesday".
The catalog and all views are put back to Monday, and `status` names the queue. So the catalog's three servers are
stopped, and get Tuesday's `groups/shard-0`. s4 has no copy of it, and runs on, or restarts with `--restart`. It must
then give the items. `--control` asks s1 in its place. With `--home` the queue runs on s4's shard.
`--afterwards` restarts s4 when the rest is done.
"""

import time

from harness.backups import CATALOG, SEEDS, BackedUp
from harness.cluster import QUEUE, Verdict, options, require, run, say, until

OPTIONS = options(restart=False, home=False, afterwards=False, control=False)
ALL = range(4)


def case() -> Verdict:
    with BackedUp(heap="256m") as cluster:
        cluster.launch_all(SEEDS)
        require(cluster.becomes_healthy(3), cluster.waits())
        cluster.launch_all([3])
        require(cluster.becomes_healthy(4), cluster.waits())
        require(not (cluster.servers[3].data / CATALOG).exists(), "s4 has a copy of the catalog")
        time.sleep(2)
        cluster.back_up("monday")
        cluster.deploy("q", QUEUE)
        cluster.call("move", {"connector": "q", "to": "s4" if OPTIONS.home else "s2"}).check()
        for item in 1, 2, 3:
            cluster.put("q/in", "writer", item, item, via=3).check()
        cluster.stop_all()
        cluster.back_up("tuesday")
        cluster.put_back_catalog("monday", ALL)
        cluster.launch_all(ALL)
        require(until(lambda: all(map(cluster.ready, ALL)), 40), cluster.waits())
        time.sleep(3)
        say("with Monday's catalog:", cluster.waits())
        stopped = ALL if OPTIONS.restart else SEEDS
        for server in stopped:
            cluster.stop(server)
        for server in SEEDS:
            cluster.put_back("tuesday", server, CATALOG)
        cluster.launch_all(stopped)
        say("with Tuesday's, healthy:", cluster.becomes_healthy(4, 25), cluster.waits())
        if OPTIONS.afterwards:
            cluster.stop(3)
            cluster.launch_all([3])
            require(until(lambda: cluster.ready(3), 30), cluster.waits())
        got, last = cluster.drain("q/out", via=0 if OPTIONS.control else 3, patience=12)
        say("the last take:", last)
        return got == [1, 2, 3], f"[1, 2, 3] were acknowledged, and {got} taken"


run(case)
