#!/usr/bin/env python3
"""A shard that has lost items must stop when its neighbour knows of them, also if it was adopted or recovered before.

A buffer's reading half gets items while its third copy is down. The other two then lose their files.
"""

import shutil

from harness.backup_load import complete
from harness.backups import adopt_copies
from harness.cluster import QUEUE, Cluster, Verdict, require, run, until

ITEMS = [1, 2, 3, 4, 5]


def put(cluster: Cluster, item: int) -> None:
    complete(cluster, "put", {"port": "q/in", "client": "writer", "seq": item, "value": item}).check()


def case() -> Verdict:
    with Cluster(heap="256m") as cluster:
        sites = [server.site for server in cluster.servers]
        cluster.deploy("q", QUEUE, f"[{{nodes: in, site: {sites[0]}}}, {{nodes: out, site: {sites[1]}}}]")
        shard = cluster.fragment("q", "out")["shard"]
        adopt_copies(cluster)
        cluster.await_health()
        cluster.stop(2)
        for item in ITEMS:
            put(cluster, item)
        cluster.take("q/out", "reader", 1).check()
        cluster.down().check()
        for server in cluster.servers[:2]:
            shutil.rmtree(server.data / f"groups/shard-{shard}")
        cluster.start_up()
        if not until(lambda: "knows of a later state" in str(cluster.call("status", {}).body), 60):
            require(cluster.healthy(), "the servers did not start")
            return False, f"the shard runs on, and gives {cluster.drain('q/out')[0]} of {ITEMS[1:]}"
        cluster.cli("recover", "--all", "--yes").check()
        put(cluster, 6)
        # Items that had yet to cross may come first.
        seq = 1
        while complete(cluster, "take", {"port": "q/out", "client": "later", "seq": seq}).check().value != 6:
            seq += 1
        cluster.kill_everything()
        cluster.up().check()
        put(cluster, 7)
        items = cluster.drain("q/out")[0]
        return items == [7], f"the shard stopped; after recover and a restart it gave {items} of [7]"


run(case)
