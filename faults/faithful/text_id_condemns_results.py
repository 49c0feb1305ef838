#!/usr/bin/env python3
"""Bad puts are refused, and cost no good output of a full `jobs` or `join`. A stored item is set aside only if it is
at fault by itself (docs/semantics.md, When an expression fails).

Jobs are bare article ids, and every result is a price, a number. The id that waits to enter is a text, where the others
are numbers; no expression reads it. Forty texts are put to be added to the prices, and then numbers, which must get
their sums. With --control that id is a number too.
"""

from harness import keyed_sums
from harness.cluster import Cluster, Verdict, options, run


def case() -> Verdict:
    control = options(control=False).control
    with Cluster(1, heap="256m") as c:
        keyed_sums.deploy_jobs(c, 3)
        for seq in 1, 2, 3:
            c.put("c/in", "writer", seq, 7000 + seq).check()
            keyed_sums.work(c, seq, seq)
        return keyed_sums.bad_puts_cost_nothing(c, "c/in", 7004 if control else "A-7004")


run(case)
