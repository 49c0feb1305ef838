#!/usr/bin/env python3
"""A total on which its reader fails is reported, and goes by `dead add` (docs/semantics.md).

A `readwrite` gets a bad first item, and a take meets it. Once it is set aside, a good put must complete
and the next take see it. `--way percent` divides a product by a count that is 2.5. `--way default` reads that
in one transformer, and doubles it in the next. `--way flatten` and `--way sorted` meet a box without a size. With
`--control` the reader makes the same result by other syntax.
"""

from harness import blocked
from harness.cluster import Cluster, Verdict, options, run

BODY = '(in, out) { readwrite<"%s">(m, in) transformer<"%s">(m, row) transformer<"%s">(row, out) }'
SUMS = "{'n': a.n + b.n, 'all': a.all + b.all}", {"n": 1, "all": 2.5}, {"n": 1, "all": 2}
BOXES = "a + b", [{"id": 1}], [{"id": 2, "size": 3}]
WAYS = {
    "percent": (SUMS, "value.n * 100 / value.all", "value.n * (100 / value.all)", "value", 50),
    "default": (SUMS, "has(value.all) ? value.all : 0", "value.all", "value * 2", 4),
    "flatten": (BOXES, "value.flatten().map(box, box.size)", "value.map(box, box.size)", "value", [3]),
    "sorted": (BOXES, "value.sortBy(box, box.size)", "value", "value[0].size", 3),
}


def case() -> Verdict:
    args = options(way=tuple(WAYS), control=False)
    (add, bad, good), reader, plain, then, result = WAYS[args.way]
    with Cluster(1, heap="256m") as c:
        c.deploy("c", BODY % (add, plain if args.control else reader, then), parts="import reo.readwrite;")
        c.put("c/in", "writer", 1, bad).check()
        c.take("c/out", "early", 1, timeoutMs=300)
        freed = blocked.set_aside(c, "c/out", bad)
        put = c.put("c/in", "writer", 2, good, timeoutMs=2000)
        take = c.take("c/out", "reader", 1, timeoutMs=1000)
        dead = c.drain("c/dead-letter")[0]
    right = freed and take.value == result and dead == [bad]
    return right, f"a good put was {put.outcome}, the take {take.outcome}, with {len(dead)} dead letters"


run(case)
