#!/usr/bin/env python3
"""Only the item at fault is blamed, also if a bad item is stored behind a good one.

A pool of numbers holds 1 and, by mistake, "x". Twenty texts are put to be added to its items. The 1 must not become a
dead letter. `--control` stores 2 in place of the "x". With `--told`, a later filter takes only numbers.
`--meant texts` sends the same requests for a user who joins texts, and stored the 1 by mistake. It must be
reported, and go when the operator says so.
"""

import time

from harness import blocked
from harness.cluster import Cluster, Verdict, options, run

BODY = '(in, add, out) { fifo<10>(in, pool) binop<"a + b">(add, pool, sum) fifo<10>(sum, out) }'
TOLD = BODY.replace("sum) ", 's) filter<"value > 0">(s, sum) ')


def case() -> Verdict:
    args = options(control=False, told=False, meant=("numbers", "texts"))
    with Cluster(1, heap="256m") as c:
        c.deploy("c", TOLD if args.told else BODY, parts="import reo.binop;")
        c.put("c/in", "writer", 1, 1).check()
        c.put("c/in", "writer", 2, 2 if args.control else "x").check()
        for seq in range(1, 21):
            c.put("c/add", "bad", seq, "1", timeoutMs=200)
            time.sleep(0.05)
        freed = args.meant == "numbers" or (not blocked.letters(c) and blocked.set_aside(c, "c/add", 1))
        c.put("c/add", "good", 1, "y" if args.meant == "texts" else 10, timeoutMs=2000)
        sums, dead = c.drain("c/out")[0], c.drain("c/dead-letter")[0]
    right = freed and ((sums, dead) == (["yx"], [1]) if args.meant == "texts" else (sums, dead) == ([11], []))
    return right, f"the sums are {sums}, and the dead letters are {dead}"


run(case)
