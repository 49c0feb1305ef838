#!/usr/bin/env python3
"""A change is refused only if held items "could end as in neither connector" (docs/operations.md, Where held items go).

Two orders and their prices wait between a fork and its join, and a second put port is added before the fork. With --way
leave that port is removed. With --way credits it is added before a queue that credits limit, and with --way window it
is removed there. The change must be accepted, and the items must come. With --control nothing is held at the change.
"""

from harness.cluster import Cluster, Verdict, options, run, say

PARTS = "import reo.binop; import reo.fifofull;"
PAIRING = """fifo<100>(all, order) transformer<"value * 10">(all, cost) fifo<100>(cost, price)
  binop<"[a, b]">(order, price, out)"""
CREDITS = "fifo<9>(all, b) sync(b, out) fifofull<0>(b, c) fifofull<0>(c, d) syncdrain(d, all)"


def case() -> Verdict:
    chosen = options(way=("come", "leave", "credits", "window"), control=False)
    channels = CREDITS if chosen.way in ("credits", "window") else PAIRING
    before = f"(in, out) {{ sync(in, all) {channels} }}"
    after = f"(in, phone, out) {{ sync(in, all) sync(phone, all) {channels} }}"
    if chosen.way in ("leave", "window"):
        before, after = after, before
    with Cluster(1, "512m") as c:
        c.deploy("orders", before, parts=PARTS)
        for seq in () if chosen.control else (1, 2):
            c.put("orders/in", "shop", seq, seq).check()
        change = c.try_deploy("orders", after, "--yes", parts=PARTS)
        say(change.text)
        for seq in (1, 2) if chosen.control else ():
            c.put("orders/in", "shop", seq, seq).check()
        came = c.drain("orders/out")[0]
    due = [seq if channels == CREDITS else [seq, 10 * seq] for seq in (1, 2)]
    return change.code == 0 and came == due, f"the change ended with {change.code}, and {came} came"


if __name__ == "__main__":
    run(case)
