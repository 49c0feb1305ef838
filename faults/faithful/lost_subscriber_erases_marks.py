#!/usr/bin/env python3
"""A change is refused if the connector "is edited on both sides of their buffer, in one change or several"
(docs/operations.md, Where held items go), also if a subscriber leaves in between.

Amounts are scaled up on their way in, and down on their way out. The first scale is edited while four are held. Two
are taken, so the others move on from a row of fifos into the last queue. A subscriber in that row is removed, and
then the second scale is edited. That must be refused, or the amounts must come as they were put. With --way refused
the subscriber's queue is not emptied, so its removal is refused and it stays. With --control no removal is tried.
"""

from harness.cluster import Cluster, Verdict, options, require, run, say


def body(up: int, down: int, audit: bool) -> str:
    return f"""(in, out{", audit" * audit}) {{
      transformer<"value * {up}">(in, a) fifo<2>(a, middle) fifo<2>(middle, b) {"fifo<9>(middle, audit)" * audit}
      filter<"value > 0">(b, c) fifo<2>(c, d) transformer<"value / {down}">(d, out) }}"""


def case() -> Verdict:
    chosen = options(way=("removed", "refused"), control=False)
    stays = chosen.control or chosen.way == "refused"
    amounts = [100, 200, 300, 400]
    with Cluster(1, "512m") as c:
        c.deploy("pay", body(10, 10, True))
        for seq, amount in enumerate(amounts, 1):
            c.put("pay/in", "shop", seq, amount).check()
        c.try_deploy("pay", body(100, 10, True), "--yes").check()
        came = [c.take("pay/out", "bank", seq).check().value for seq in (1, 2)]
        if chosen.way == "removed":
            c.drain("pay/audit")
        if not chosen.control:
            removal = c.try_deploy("pay", body(100, 10, False), "--yes")
            require(removal.code == stays, removal.text)
        change = c.try_deploy("pay", body(100, 100, stays), "--yes")
        say(change.text)
        came += c.drain("pay/out")[0]
    return came == amounts, f"the last change ended with {change.code}, and {amounts} came as {came}"


if __name__ == "__main__":
    run(case)
