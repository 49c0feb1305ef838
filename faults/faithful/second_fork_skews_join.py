#!/usr/bin/env python3
"""A change is refused if a buffer with items "comes to lie between a fork and its join, where its items would have no
partners" (docs/operations.md, Where held items go). That must hold if the new branch starts on an older one.

Orders queue for the prices that a service puts. A tap keeps the newest order in a `variable`, with which each order is
stamped as it leaves. A change drops the service's port, and prices each order at the tap. It must be refused, as by
0.4.0, or no order may get another's price. With --control the pricing starts at `in`, one `sync` before the tap.
"""

from harness.cluster import Cluster, Verdict, options, require, run, say

PARTS = "import reo.binop; import reo.variable;"
PAIRING = """fifo<100>(in, queued) sync(in, tap) variable(tap, newest)
  binop<"{'order': a, 'newest': b}">(queued, newest, order)
  fifo<100>(priced, price) binop<"[a, b]">(order, price, out)"""
ORDERS = range(1, 7)


def case() -> Verdict:
    pricing = f'transformer<"value * 10">({"in" if options(control=False).control else "tap"}, priced)'
    with Cluster(1, "512m") as c:
        c.deploy("orders", f"(in, priced, out) {{ {PAIRING} }}", parts=PARTS)
        for order in ORDERS[:2]:
            c.put("orders/in", "shop", order, order).check()
        change = c.try_deploy("orders", f"(in, out) {{ {PAIRING} {pricing} }}", "--yes", parts=PARTS)
        say(f"deploy: exit {change.code}: {change.text}")
        require(change.code in (0, 1), change.text)
        for order in ORDERS[2:]:
            c.put("orders/in", "shop", order, order).check()
        for order in ORDERS if change.code else ():
            c.put("orders/priced", "pricing", order, 10 * order).check()
        pairs = [[stamped["order"], price] for stamped, price in c.drain("orders/out")[0]]
    return pairs == [[order, 10 * order] for order in ORDERS], f"6 acknowledged orders gave the pairs {pairs}"


if __name__ == "__main__":
    run(case)
