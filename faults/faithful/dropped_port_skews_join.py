#!/usr/bin/env python3
"""A change is refused if a buffer with items "comes to lie between a fork and its join, where its items would have no
partners" (docs/operations.md, Where held items go). That must hold if the join was there before, too.

Orders wait in a queue for the prices that a service puts. A change drops that port, and prices each order as it comes
in. It must be refused, or no order may get another's price. With --control no order waits at the change.
"""

from harness.cluster import Cluster, Verdict, options, require, run, say

PAIRING = 'fifo<100>(in, order) fifo<100>(priced, price) binop<"[a, b]">(order, price, out)'
PRICING = 'transformer<"value * 10">(in, priced)'


def case() -> Verdict:
    first_new = 1 if options(control=False).control else 4
    with Cluster(1, "512m") as c:
        c.deploy("orders", f"(in, priced, out) {{ {PAIRING} }}", parts="import reo.binop;")
        for order in range(1, first_new):
            c.put("orders/in", "shop", order, order).check()
        change = c.try_deploy("orders", f"(in, out) {{ {PAIRING} {PRICING} }}", "--yes", parts="import reo.binop;")
        say(f"deploy: exit {change.code}: {change.text}")
        require(change.code in (0, 1), change.text)
        for order in range(first_new, 7):
            c.put("orders/in", "shop", order, order).check()
        for order in range(1, 7) if change.code else ():
            c.put("orders/priced", "pricing", order, 10 * order).check()
        pairs = c.drain("orders/out")[0]
    return pairs == [[order, 10 * order] for order in range(1, 7)], f"6 acknowledged orders gave the pairs {pairs}"


if __name__ == "__main__":
    run(case)
