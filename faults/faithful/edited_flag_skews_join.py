#!/usr/bin/env python3
"""A change is refused if a buffer with items "comes to lie between a fork and its join, where its items would have no
partners" (docs/operations.md, Where held items go). That must hold if the fork is widened without a new filter.

A transformer flags small orders, which a filter passes on to be priced. Large ones wait for the price that a service
puts. A change drops that port, and flags all orders. It must be refused, or no order may get another's price. With
--control no order waits at the change.
"""

from harness.cluster import Cluster, Verdict, options, require, run, say

PAIRING = """sync(in, all) fifo<100>(all, order) transformer<"value * 10">(easy, cost) fifo<100>(cost, price)
  binop<"[a, b]">(order, price, out)"""
FLAG = """transformer<"{'order': value, 'easy': TEST}">(all, flagged) filter<"value.easy">(flagged, passed)
  transformer<"value.order">(passed, easy)"""
BEFORE = f"(in, priced, out) {{ {PAIRING} {FLAG.replace('TEST', 'value < 100')} sync(priced, cost) }}"
AFTER = f"(in, out) {{ {PAIRING} {FLAG.replace('TEST', 'true')} }}"
ORDERS = range(101, 107)


def case() -> Verdict:
    held = 0 if options(control=False).control else 2
    with Cluster(1, "512m") as c:
        c.deploy("orders", BEFORE, parts="import reo.binop;")
        for order in ORDERS[:held]:
            c.put("orders/in", "shop", order - 100, order).check()
        change = c.try_deploy("orders", AFTER, "--yes", parts="import reo.binop;")
        say(f"deploy: exit {change.code}: {change.text}")
        require(change.code in (0, 1), change.text)
        for order in ORDERS[held:]:
            c.put("orders/in", "shop", order - 100, order).check()
        for order in ORDERS if change.code else ():
            c.put("orders/priced", "pricing", order - 100, 10 * order).check()
        pairs = c.drain("orders/out")[0]
    return pairs == [[order, 10 * order] for order in ORDERS], f"6 acknowledged orders gave the pairs {pairs}"


if __name__ == "__main__":
    run(case)
