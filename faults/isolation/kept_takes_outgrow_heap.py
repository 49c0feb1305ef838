#!/usr/bin/env python3
"""A reader keeps more takes than fit the servers' heaps, and reads them again after kill -9 of every server.

Wrong: its takes stop, a server dies, or an item does not come again unchanged.
"""

import json

from harness.cluster import Cluster, Verdict, options, run


def item(seq: int) -> str:
    return f"{seq:010}" * 100_000


def case() -> Verdict:
    takes = options(takes=300).takes
    with Cluster(heap="256m") as cluster:
        cluster.deploy("q", "(in, out) { fifo<4>(in, out) }")
        for seq in range(1, takes + 1):
            cluster.put("q/in", "writer", seq, item(seq), done=seq - 1).check()
            if (taken := cluster.take("q/out", "reader", seq, timeoutMs=10_000)).outcome != "completed":
                return False, f"take {seq} was {taken.outcome}"
        cluster.kill_everything()
        cluster.up().check()
        repeated = cluster.take("q/out", "reader", 7, via=1).check().value == item(7)
        reader = cluster.start("take", "q/out", "--client", "reader", "--count", takes, "--timeout", "30s")
        same = sum(json.loads(line) == item(seq) for seq, line in enumerate(reader.stdout or [], 1))
        right = repeated and same == takes and not cluster.dead()
        return right, f"{same} of {takes} kept takes of 1 MB came again; {cluster.dead()} servers died"


run(case)
