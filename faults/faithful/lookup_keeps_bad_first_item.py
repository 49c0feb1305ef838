#!/usr/bin/env python3
"""A total's first item is set aside "if a reader finds a wrong type or a missing field in it" (docs/semantics.md).

A `readwrite` gathers lists of boxes. Its reader looks each box's size up in a table. The first box has no size, and a
take meets it. It must become a dead letter, so that a take after the next put sees that box. With `--control` the
reader compares the size, and has no table.
"""

from harness.cluster import Cluster, Verdict, options, run

BODY = '(in, out) { readwrite<"a + b">(m, in) transformer<"value.map(box, %s)">(m, out) }'


def case() -> Verdict:
    teu = "box.size == 'long' ? 2 : 1" if options(control=False).control else "{'short': 1, 'long': 2}[box.size]"
    with Cluster(1, heap="256m") as c:
        c.deploy("c", BODY % teu, parts="import reo.readwrite;")
        c.put("c/in", "writer", 1, [{"id": 1}]).check()
        c.take("c/out", "early", 1, timeoutMs=300)
        c.put("c/in", "writer", 2, [{"id": 2, "size": "long"}]).check()
        take = c.take("c/out", "reader", 1, timeoutMs=1000)
        dead = c.drain("c/dead-letter")[0]
    return take.value == [2], f"after a good put the take got {take}, and the dead letters are {dead}"


run(case)
