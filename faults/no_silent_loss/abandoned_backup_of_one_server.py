#!/usr/bin/env python3
"""Putting back one server costs nothing, even from before the cluster was rolled back (operations.md).

All three servers are backed up on "Monday" with items 1 to 3. They run on, and are backed up on "Tuesday". The whole
cluster is put back to Monday, and gets items 7 to 9. Then s3 loses its disk, and gets Tuesday's folder, while s1 and s2
run intact. The queue must give 1, 2, 3, 7, 8, 9. `--way` says what happened between the backups: the queue was changed
or got items 4 to 6. `--control` gives s3 Monday's folder.
"""

import time

from harness.cluster import QUEUE, Verdict, options, run
from harness.histories import Histories

OPTIONS = options(way=("change", "put"), control=False)


def case() -> Verdict:
    with Histories(heap="256m") as cluster:
        cluster.begin()
        cluster.live_monday()
        cluster.begin()
        if OPTIONS.way == "change":
            cluster.try_deploy("q", QUEUE.replace("1000", "2000"), "--yes", rules=cluster.site_of(2)).check()
        else:
            cluster.put_all(4, 5, 6)
        cluster.abandon_tuesday()
        cluster.begin()
        cluster.revive("monday" if OPTIONS.control else "tuesday", together=False)
        time.sleep(10)
        return cluster.verdict(10)


run(case)
