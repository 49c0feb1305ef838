#!/usr/bin/env python3
"""The repeat of a settled put gets its outcome after a change, and never a 4xx, which says that it has not fired.

A put at `in` is acknowledged and its item taken. A change makes `in` a take port, and the put is repeated.
`--control` removes the port instead.
"""

from harness.cluster import QUEUE, Cluster, Verdict, options, run


def case() -> Verdict:
    args = options(control=False)
    changed = "(source, sink) { fifo<5>(source, sink) }" if args.control else "(source, in) { fifo<5>(source, in) }"
    with Cluster(size=1, heap="256m") as cluster:
        cluster.deploy("queue", QUEUE)
        first = cluster.put("queue/in", "writer", 1, "item").check()
        cluster.take("queue/out", "reader", 1).check()
        cluster.call("done", {"port": "queue/out", "client": "reader", "done": 1}).check()
        cluster.try_deploy("queue", changed, "--yes").check()
        repeat = cluster.put("queue/in", "writer", 1, "item")
    return repeat.body == first.body, f"the put got {first}, and its repeat {repeat}"


run(case)
