#!/usr/bin/env python3
"""A total is never set aside unasked, also while it is only its first item (docs/semantics.md).

A `readwrite` adds up 1 and 2. Its reader looks the total up in a table, which has no row for 1, and a take comes
between the two puts. The next take must see the total 3, and there must be no dead letter. `--control` leaves the early
take out. With `--way default` a missing row is an empty one. With `--way row` the row for 1 lacks the field that a
second transformer reads.
"""

from harness.cluster import Cluster, Verdict, options, run

BODY = '(in, out) { readwrite<"a + b">(m, in) transformer<"%s">(m, row) transformer<"%s">(row, out) }'
WAYS = {
    "index": ("{2: 'pair', 3: 'trio'}[value]", "value"),
    "default": ("{3: {'name': 'trio'}}[?value].orValue({}).name", "value"),
    "row": ("{1: {'size': 1}, 3: {'size': 3, 'name': 'trio'}}[value]", "value.name"),
}


def case() -> Verdict:
    args = options(way=tuple(WAYS), control=False)
    with Cluster(1, heap="256m") as c:
        c.deploy("c", BODY % WAYS[args.way], parts="import reo.readwrite;")
        c.put("c/in", "writer", 1, 1).check()
        if not args.control:
            c.take("c/out", "early", 1, timeoutMs=300)
        c.put("c/in", "writer", 2, 2).check()
        take = c.take("c/out", "reader", 1, timeoutMs=1000)
        dead = c.drain("c/dead-letter")[0]
    return take.value == "trio" and not dead, f"after 1 + 2 the take got {take}, and the dead letters are {dead}"


run(case)
