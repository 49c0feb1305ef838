#!/usr/bin/env python3
"""A server that gets a backup from a history that was given up catches up as from any other (operations.md).

Three servers are backed up on "Monday" with items 1 to 3. Then s4 joins, the queue is changed, and all are backed up on
"Tuesday". The cluster is put back to Monday, when there was no s4, and gets items 7 to 9. Then s4 starts again, with
Tuesday's folder. The queue must give 1, 2, 3, 7, 8, 9. `--way` says what happened to it before Tuesday. With
`--control` s4 has first joined the restored cluster with an empty folder.
"""

import shutil
import time

from harness.backups import SEEDS, BackedUp
from harness.cluster import QUEUE, Verdict, options, require, run, say

OPTIONS = options(way=("change", "undeploy"), control=False)
ITEMS = [1, 2, 3, 7, 8, 9]


def case() -> Verdict:
    with BackedUp(heap="256m") as cluster:

        def start(*servers: int) -> None:
            cluster.launch_all(servers)
            require(cluster.becomes_healthy(servers[-1] + 1), cluster.waits())

        def put(*items: int) -> None:
            for seq, item in enumerate(items, 1):
                cluster.put("q/in", f"w{items[0]}", seq, item).check()

        start(*SEEDS)
        cluster.deploy("q", QUEUE, cluster.site_of(2))
        put(1, 2, 3)
        cluster.stop_all()
        cluster.back_up("monday")
        start(*SEEDS, 3)
        if OPTIONS.way == "change":
            cluster.try_deploy("q", QUEUE.replace("1000", "2000"), "--yes", rules=cluster.site_of(2)).check()
        else:
            cluster.cli("undeploy", "q", "--force").check()
        cluster.stop_all()
        cluster.back_up("tuesday")
        for server in SEEDS:
            cluster.put_back("monday", server)
        shutil.rmtree(cluster.servers[3].data)
        start(*SEEDS)
        put(7, 8, 9)
        if OPTIONS.control:
            start(3)
            cluster.stop(3)
        cluster.put_back("tuesday", 3)
        cluster.launch_all([3])
        time.sleep(10)
        say("healthy:", cluster.becomes_healthy(4, 10), cluster.waits())
        got, last = cluster.drain("q/out", patience=5)
        say("the last take:", last)
        return got == ITEMS, f"{ITEMS} were acknowledged, and {got} taken"


run(case)
