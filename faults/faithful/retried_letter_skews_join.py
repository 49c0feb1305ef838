#!/usr/bin/env python3
"""A dead letter goes back only where an item would have been carried, so not to between a new fork and its join.

Orders wait for the prices that a service puts. Order 1 fails at a transformer, and a change mends that. A second change
drops the service's port, and prices each order as it comes in. After `dead retry`, no order may get another's price.
With --control the letter is not retried.
"""

from harness.cluster import Cluster, Verdict, options, require, run, say, until

PARTS = "import reo.binop;"
PAIRING = """fifo<100>(in, raw) transformer<"%s">(raw, read) fifo<100>(read, order)
  fifo<100>(priced, price) binop<"[a, b]">(order, price, out)"""
MENDED = PAIRING % "value.id"
CHANGES = f"(in, priced, out) {{ {MENDED} }}", f'(in, out) {{ {MENDED} transformer<"value.id * 10">(in, priced) }}'


def case() -> Verdict:
    control = options(control=False).control
    with Cluster(1, "512m") as c:
        c.deploy("orders", f"(in, priced, out) {{ {PAIRING % 'value.number'} }}", parts=PARTS)
        c.put("orders/in", "shop", 1, {"id": 1}).check()
        require(until(lambda: '"id"' in c.cli("dead", "list", "orders", "--json").out, 20), "no dead letter")
        for body in CHANGES:
            say(c.try_deploy("orders", body, "--yes", parts=PARTS).check().text)
        if not control:
            say(c.cli("dead", "retry", "orders", "--all").text)
        for order in 2, 3, 4:
            c.put("orders/in", "shop", order, {"id": order}).check()
        pairs = c.drain("orders/out")[0]
    return pairs == [[2, 20], [3, 30], [4, 40]], f"the orders gave the pairs {pairs}"


if __name__ == "__main__":
    run(case)
