#!/usr/bin/env python3
"""A change is refused if a buffer with items "comes to lie between a fork and its join, where its items would have no
partners" (docs/operations.md, Where held items go). That must hold for the component `join` too.

A queue holds orders. A change forks each order before the queue, prices the copy, and joins the two by their key. Both
connectors give every order to `out`, so the change must be refused, or the held orders must still get there.
With --control the two branches meet in a `binop`.
"""

import time

from harness.cluster import Cluster, Verdict, options, require, run, say

ITEMS = 10
BEFORE = "(in, out) { fifo<100>(in, out) }"
FORK = """fifo<100>(in, part[1]) transformer<"{'id': value.id, 'price': 14 * value.teu}">(in, priced) """
FORK += "fifo<100>(priced, part[2])"
JOIN = 'join<"value.id", "2s", 100>(part[1..2], out, never)'
BINOP = """binop<"{'key': a.id, 'items': [a, b]}">(part[1], part[2], out)"""


def case() -> Verdict:
    chosen = options(control=False)
    with Cluster(1, "512m") as c:
        c.deploy("orders", BEFORE)
        for seq in range(1, ITEMS + 1):
            c.put("orders/in", "shop", seq, {"id": seq, "teu": 2}).check()
        after = f"(in, out) {{ {FORK} {BINOP if chosen.control else JOIN} }}"
        change = c.try_deploy("orders", after, "--yes", parts="import reo.binop;" * chosen.control)
        say(f"deploy: exit {change.code}: {change.text}")
        require(change.code in (0, 1), change.text)
        c.put("orders/in", "shop", ITEMS + 1, {"id": ITEMS + 1, "teu": 2}).check()
        time.sleep(3)
        items, last = c.drain("orders/out")
        require(last.outcome == "refused", last)
        say(c.cli("inspect", "orders").text)
    arrived = sorted(item.get("key", item.get("id")) for item in items)
    return arrived == list(range(1, ITEMS + 2)), f"of {ITEMS + 1} acknowledged orders, these arrived: {arrived}"


if __name__ == "__main__":
    run(case)
