#!/usr/bin/env python3
"""Bad puts are refused, and cost no good output of a full `jobs` or `join`. A stored item is set aside only if the next
put "would suit an item that waits behind it" (docs/semantics.md, When an expression fails).

Every job, result and item here is good, and its amount is a number. The one that waits to enter has a text in `ref`,
which no expression reads, where the others have numbers. Forty texts are put to be added to the amounts, and then
numbers, which must get their sums. With --control its `ref` is a number too.
"""

from harness import keyed_sums
from harness.cluster import Cluster, Verdict, options, run


def case() -> Verdict:
    args = options(buffer=("jobs", "join"), control=False)
    entrance = "c/in" if args.buffer == "jobs" else "c/in[1]"
    with Cluster(1, heap="256m") as c:
        if args.buffer == "join":
            keyed_sums.deploy_join(c, 3, "a + b.items[1].amount")
        else:
            keyed_sums.deploy_jobs(c, 3)
        for seq in 1, 2, 3:
            c.put(entrance, "writer", seq, {"id": seq, "ref": seq}).check()
            if args.buffer == "join":
                c.put("c/in[2]", "writer", seq, {"id": seq, "amount": seq}).check()
            else:
                keyed_sums.work(c, seq, seq)
        return keyed_sums.bad_puts_cost_nothing(c, entrance, {"id": 4, "ref": 4 if args.control else "A-4"})


run(case)
