#!/usr/bin/env python3
"""A change is refused if held items come "to lie between a fork and its join, where [they] would have no partners"
(docs/operations.md, Where held items go). That must hold for items that wait inside the `join`, too.

A customer's orders wait in a join for the prices that a service puts. A change drops that port, and prices each order
as it comes in. It must be refused, or no order may get another's price. With --control no order waits at the change.
"""

from harness.cluster import Cluster, Verdict, options, require, run, say

PAIRING = 'fifo<100>(in, order) fifo<100>(priced, price) join<"value.customer", "1h", 100>(order, price, out, late)'
PRICING = """transformer<"{'customer': value.customer, 'price': value.order * 10}">(in, priced)"""


def case() -> Verdict:
    first_new = 1 if options(control=False).control else 3
    with Cluster(1, "512m") as c:
        c.deploy("orders", f"(in, priced, out, late) {{ {PAIRING} }}")
        for order in range(1, first_new):
            c.put("orders/in", "shop", order, {"customer": "a", "order": order}).check()
        change = c.try_deploy("orders", f"(in, out, late) {{ {PAIRING} {PRICING} }}", "--yes")
        say(f"deploy: exit {change.code}: {change.text}")
        require(change.code in (0, 1), change.text)
        for order in range(first_new, 7):
            c.put("orders/in", "shop", order, {"customer": "a", "order": order}).check()
        for order in range(1, 7) if change.code else ():
            c.put("orders/priced", "pricing", order, {"customer": "a", "price": 10 * order}).check()
        pairs = [[group["items"][0]["order"], group["items"][1]["price"]] for group in c.drain("orders/out")[0]]
    return pairs == [[order, 10 * order] for order in range(1, 7)], f"6 acknowledged orders gave the pairs {pairs}"


if __name__ == "__main__":
    run(case)
