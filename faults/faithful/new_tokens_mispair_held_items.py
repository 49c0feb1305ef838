#!/usr/bin/env python3
"""A change is refused if held items "could end as in neither connector" (docs/operations.md, Where held items go).

Two orders wait in a `join` for their prices. A change adds a `fifofull` before each input. Both connectors give each
order its own price, so the change must be refused, or do so too. With --control nothing is held at the change.
"""

from harness.cluster import Cluster, Verdict, options, run, say

BODY = """(order, price, out, late) { sync(order, a) fifo<9>(a, j[1]) sync(price, b) fifo<9>(b, j[2])
  join<"0", "1d", 9>(j[1..2], out, late) }"""


def case() -> Verdict:
    control = options(control=False).control
    with Cluster(1, "512m") as c:
        c.deploy("c", BODY)
        for seq in () if control else (1, 2):
            c.put("c/order", "shop", seq, seq).check()
        change = c.try_deploy("c", BODY.replace("sync(", "fifofull<0>("), "--yes", parts="import reo.fifofull;")
        say(change.text)
        for seq in 1, 2:
            c.put("c/order", "shop", seq, seq).check()
            c.put("c/price", "shop", seq, 10 * seq).check()
        pairs = [group["items"] for group in c.drain("c/out")[0]]
    return [pair for pair in pairs if any(pair)] == [[1, 10], [2, 20]], f"exit {change.code}, and the pairs {pairs}"


if __name__ == "__main__":
    run(case)
