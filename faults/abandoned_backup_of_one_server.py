#!/usr/bin/env python3
"""Putting back one server costs nothing, even from before the cluster was rolled back (operations.md#backups).

All three servers are backed up on "Monday" with items 1 to 3. They run on, and are backed up on "Tuesday". The whole
cluster is put back to Monday, and gets items 7 to 9. Then s3 loses its disk, and gets Tuesday's folder, while s1 and s2
run intact. The queue must give 1, 2, 3, 7, 8, 9. `--way` says what happened between the backups: the queue was changed
or got items 4 to 6. `--control` gives s3 Monday's folder.
"""

import time

from backups import SEEDS, BackedUp
from cluster import QUEUE, Verdict, options, require, run, say

OPTIONS = options(way=("change", "put"), control=False)
ITEMS = [1, 2, 3, 7, 8, 9]


def case() -> Verdict:
    with BackedUp(heap="256m") as cluster:

        def start() -> None:
            cluster.launch_all(SEEDS)
            require(cluster.becomes_healthy(3), cluster.waits())

        def put(*items: int) -> None:
            for seq, item in enumerate(items, 1):
                cluster.put("q/in", f"w{items[0]}", seq, item).check()

        start()
        cluster.deploy("q", QUEUE, cluster.site_of(2))
        put(1, 2, 3)
        cluster.stop_all()
        cluster.back_up("monday")
        start()
        if OPTIONS.way == "change":
            cluster.try_deploy("q", QUEUE.replace("1000", "2000"), "--yes", rules=cluster.site_of(2)).check()
        else:
            put(4, 5, 6)
        cluster.stop_all()
        cluster.back_up("tuesday")
        for server in SEEDS:
            cluster.put_back("monday", server)
        start()
        put(7, 8, 9)
        cluster.stop(2)
        cluster.put_back("monday" if OPTIONS.control else "tuesday", 2)
        cluster.launch_all([2])
        time.sleep(10)
        say("healthy:", cluster.becomes_healthy(3, 10), cluster.waits())
        got, last = cluster.drain("q/out", patience=5)
        say("the last take:", last)
        return got == ITEMS, f"{ITEMS} were acknowledged, and {got} taken"


run(case)
