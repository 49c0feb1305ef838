#!/usr/bin/env python3
"""No series of changes lets a held item reach a reader that every one of those connectors would keep it from.

A buffer with items has a filter behind it. One change adds the same filter before the buffer, and the next removes the
one behind it. Either may be refused. With --changes 1 the second is left out.
"""

from harness.cluster import Cluster, Verdict, options, require, run, say

FILTER = 'filter<"value > 0">'
BODIES = [
    f"(in, out) {{ fifo<100>(in, y) {FILTER}(y, out) }}",
    f"(in, out) {{ {FILTER}(in, x) fifo<100>(x, y) {FILTER}(y, out) }}",
    f"(in, out) {{ {FILTER}(in, x) fifo<100>(x, out) }}",
]


def case() -> Verdict:
    args = options(changes=2)
    with Cluster(size=1, heap="512m") as cluster:
        cluster.deploy("feed", BODIES[0])
        for seq, item in enumerate([1, -1, 2, -2], 1):
            cluster.put("feed/in", "writer", seq, item).check()
        for body in BODIES[1 : args.changes + 1]:
            change = cluster.try_deploy("feed", body, "--yes")
            say(f"exit {change.code}: {change.text}")
            require(change.code in (0, 1), change.text)
        items = cluster.drain("feed/out")[0]
    return items == [1, 2], f"the reader got {items}"


run(case)
