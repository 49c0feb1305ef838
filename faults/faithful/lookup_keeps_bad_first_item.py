#!/usr/bin/env python3
"""A total on which its reader fails is reported, and goes by `dead add` (docs/semantics.md).

A `readwrite` gathers lists of boxes. Its reader looks each box's size up in a table. The first box has no size, and a
take meets it. Once it is set aside, a take after the next put must see that box. With `--control` the
reader compares the size, and has no table.
"""

from harness import blocked
from harness.cluster import Cluster, Verdict, options, run

BODY = '(in, out) { readwrite<"a + b">(m, in) transformer<"value.map(box, %s)">(m, out) }'


def case() -> Verdict:
    teu = "box.size == 'long' ? 2 : 1" if options(control=False).control else "{'short': 1, 'long': 2}[box.size]"
    with Cluster(1, heap="256m") as c:
        c.deploy("c", BODY % teu, parts="import reo.readwrite;")
        c.put("c/in", "writer", 1, [{"id": 1}]).check()
        c.take("c/out", "early", 1, timeoutMs=300)
        freed = blocked.set_aside(c, "c/out", [{"id": 1}])
        c.put("c/in", "writer", 2, [{"id": 2, "size": "long"}]).check()
        take = c.take("c/out", "reader", 1, timeoutMs=1000)
        dead = c.drain("c/dead-letter")[0]
    right = freed and take.value == [2] and dead == [[{"id": 1}]]
    return right, f"after a good put the take got {take}, and the dead letters are {dead}"


run(case)
