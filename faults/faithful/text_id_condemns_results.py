#!/usr/bin/env python3
"""Bad puts are refused, and cost no good output of a full `jobs` or `join`. A stored item is set aside only if the next
put "would suit an item that waits behind it" (docs/semantics.md, When an expression fails).

Jobs are bare article ids, and every result is a price, a number. The id that waits to enter is a text, where the others
are numbers; no expression reads it. Forty texts are put to be added to the prices, and then numbers, which must get
their sums. With --control that id is a number too.
"""

import time

from harness.cluster import Cluster, Verdict, options, require, run

BODY = """(in, work, result, failed, add, out) { jobs<"", "1h", 3, 3>(in, work, result, ok, failed)
  binop<"a + b.value">(add, ok, sum) fifo<10>(sum, out) }"""


def case() -> Verdict:
    control = options(control=False).control
    with Cluster(1, heap="256m") as c:
        c.deploy("c", BODY, parts="import reo.binop;")
        for seq in 1, 2, 3:
            c.put("c/in", "writer", seq, 7000 + seq).check()
            ticket = c.take("c/work", "worker", seq).check().value["ticket"]
            c.put("c/result", "worker", seq, {"ticket": ticket, "value": seq}).check()
        c.ask(0, "c/in", 1, 8, 7004 if control else "A-7004")
        time.sleep(0.3)
        for seq in range(1, 41):
            require(c.put("c/add", "bad", seq, "100", timeoutMs=300).outcome == "refused", "a text was not refused")
            time.sleep(0.05)
        for seq in 1, 2, 3:
            c.put("c/add", "good", seq, 100, timeoutMs=1000)
        sums, dead = c.drain("c/out")[0], c.drain("c/dead-letter")[0]
    return sums == [101, 102, 103] and not dead, f"the sums are {sums}, and {len(dead)} good items are dead letters"


if __name__ == "__main__":
    run(case)
