#!/usr/bin/env python3
"""A catalog from the end of a move, put back with the views, erases nothing on intact shards.

The backup is a snapshot from the last stage of a move from s1 to s2. The queue later moves back to s1. The operator
puts back the catalog with every `catalog.json.gz`. docs/operations.md says that the shards keep what it has
forgotten "until a later catalog is put back". So a later one is put back, and the 10 items must be there. `--control`
takes the backup just after the move instead.
"""

import time

from harness.backups import SEEDS, BackedUp
from harness.cluster import QUEUE, Verdict, background, options, require, run, say

OPTIONS = options(control=False)
ITEMS = list(range(1, 11))


def case() -> Verdict:
    with BackedUp(heap="384m") as cluster:

        def restore(name: str) -> None:
            cluster.put_back_catalog(name, SEEDS)
            cluster.launch_all(SEEDS)
            say(f"with the {name} catalog, healthy:", cluster.becomes_healthy(3, 15), cluster.waits())

        cluster.launch_all(SEEDS)
        require(cluster.becomes_healthy(3), cluster.waits())
        cluster.deploy("q", QUEUE)
        cluster.call("move", {"connector": "q", "to": "s1"}).check()
        for item in ITEMS:
            cluster.put("q/in", "w", item, item).check()
        leader = cluster.index(cluster.status()["catalog"]["leader"])
        seen = cluster.logged(leader, "SETTLING")
        move = background(lambda: cluster.call("move", {"connector": "q", "to": "s2"}))
        require(cluster.await_logged(leader, "SETTLING", seen), "the move did not end")
        if OPTIONS.control:
            move.result()
            time.sleep(1)
        cluster.back_up("earlier")
        move.result()
        require(cluster.becomes_healthy(3), cluster.waits())
        cluster.call("move", {"connector": "q", "to": "s1"}).check()
        cluster.stop_all()
        cluster.back_up("later")

        restore("earlier")
        cluster.stop_all()
        restore("later")
        got = cluster.drain("q/out", patience=5)[0]
        return got == ITEMS, f"{len(got)} of {len(ITEMS)} items are left on shards that were never touched"


run(case)
