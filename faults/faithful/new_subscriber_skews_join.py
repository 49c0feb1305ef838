#!/usr/bin/env python3
"""A change is refused if a buffer with items "comes to lie between a fork and its join, where its items would have no
partners" (docs/operations.md, Where held items go). That must hold if the join feeds only a new port, too.

A queue holds three orders for `out`. A change adds invoices: each order is priced before the queue, and paired with
its price behind it. The change must be refused, or all orders must get to `out`, and none get another's price.
With --control the queue is empty at the change.
"""

from harness.cluster import Cluster, Verdict, options, require, run, say

QUEUE = "fifo<100>(in, order) sync(order, out)"
INVOICES = """transformer<"value * 10">(in, priced) fifo<100>(priced, price)
  binop<"[a, b]">(order, price, invoice) fifo<100>(invoice, invoices)"""


def case() -> Verdict:
    chosen = options(control=False)
    with Cluster(1, "512m") as c:
        c.deploy("orders", f"(in, out) {{ {QUEUE} }}")
        for order in range(1, 7):
            if order == (1 if chosen.control else 4):
                after = f"(in, out, invoices) {{ {QUEUE} {INVOICES} }}"
                change = c.try_deploy("orders", after, "--yes", parts="import reo.binop;")
                say(f"deploy: exit {change.code}: {change.text}")
                require(change.code in (0, 1), change.text)
            c.put("orders/in", "shop", order, order).check()
        came = c.drain("orders/out")[0]
        invoices = [] if change.code else c.drain("orders/invoices")[0]
    right = came == [1, 2, 3, 4, 5, 6] and all(price == 10 * order for order, price in invoices)
    return right, f"of 6 acknowledged orders {came} came, and the invoices pair {invoices}"


if __name__ == "__main__":
    run(case)
