#!/usr/bin/env python3
"""A change is refused if a buffer with items "comes to lie between a fork and its join, where its items would have no
partners" (docs/operations.md, Where held items go). That must hold if other items were forked there before.

Small orders are priced as they come in, and large ones wait for the price that a service puts. A change drops that
port, and prices all orders. It must be refused, or no order may get another's price. With --way port the small orders
have a port of their own in place of a filter. With --way threshold the service's port stays, and only the filter's
threshold rises. With --way flag the filter stays, and reads a flag that an edited transformer sets. With --control no
order waits at the change.
"""

from harness.cluster import Cluster, Verdict, options, require, run, say

PAIRING = """sync(in, all) fifo<100>(all, order) transformer<"value * 10">(easy, cost) fifo<100>(cost, price)
  binop<"[a, b]">(order, price, out)"""
FLAG = """transformer<"{'order': value, 'easy': %s}">(all, flagged) filter<"value.easy">(flagged, passed)
  transformer<"value.order">(passed, easy)"""
BODIES = {
    "filter": (
        f'(in, priced, out) {{ {PAIRING} filter<"value < 100">(all, easy) sync(priced, cost) }}',
        f"(in, out) {{ {PAIRING} sync(all, easy) }}",
    ),
    "port": (
        f"(in, small, priced, out) {{ {PAIRING} sync(small, all) sync(small, easy) sync(priced, cost) }}",
        f"(in, small, out) {{ {PAIRING} sync(small, all) sync(all, easy) }}",
    ),
    "flag": (
        f"(in, priced, out) {{ {PAIRING} {FLAG % 'value < 100'} sync(priced, cost) }}",
        f"(in, out) {{ {PAIRING} {FLAG % 'true'} }}",
    ),
    "threshold": (
        f'(in, priced, out) {{ {PAIRING} filter<"value < 100">(all, easy) sync(priced, cost) }}',
        f'(in, priced, out) {{ {PAIRING} filter<"value < 1000">(all, easy) sync(priced, cost) }}',
    ),
}
ORDERS = range(101, 107)


def case() -> Verdict:
    chosen = options(way=tuple(BODIES), control=False)
    before, after = BODIES[chosen.way]
    held = 0 if chosen.control else 2
    with Cluster(1, "512m") as c:
        c.deploy("orders", before, parts="import reo.binop;")
        for order in ORDERS[:held]:
            c.put("orders/in", "shop", order - 100, order).check()
        change = c.try_deploy("orders", after, "--yes", parts="import reo.binop;")
        say(f"deploy: exit {change.code}: {change.text}")
        require(change.code in (0, 1), change.text)
        for order in ORDERS[held:]:
            c.put("orders/in", "shop", order - 100, order).check()
        unpriced = ORDERS[:held] if "priced" in after else ()
        for order in ORDERS if change.code else unpriced:
            c.put("orders/priced", "pricing", order - 100, 10 * order).check()
        pairs = c.drain("orders/out")[0]
    return pairs == [[order, 10 * order] for order in ORDERS], f"6 acknowledged orders gave the pairs {pairs}"


if __name__ == "__main__":
    run(case)
