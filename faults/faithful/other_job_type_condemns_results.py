#!/usr/bin/env python3
"""Bad puts are refused, and cost no good output of a full `jobs` or `join`. A stored item is set aside only if the next
put "would suit an item that waits behind it" (docs/semantics.md, When an expression fails).

Every job, result and item here is good, and its amount is a number. The one that waits to enter has a text in `ref`,
which no expression reads, where the others have numbers. Forty texts are put to be added to the amounts, and then
numbers, which must get their sums. With --control its `ref` is a number too.
"""

import time

from harness.cluster import Cluster, Verdict, options, require, run

BODIES = {
    "jobs": """(in, work, result, failed, add, out) { jobs<"", "1h", 3, 3>(in, work, result, ok, failed)
  binop<"a + b.value">(add, ok, sum) fifo<10>(sum, out) }""",
    "join": """(in[1..2], late, add, out) { join<"value.id", "1h", 3>(in[1..2], ok, late)
  binop<"a + b.items[1].amount">(add, ok, sum) fifo<10>(sum, out) }""",
}


def case() -> Verdict:
    args = options(buffer=tuple(BODIES), control=False)
    entrance = "c/in" if args.buffer == "jobs" else "c/in[1]"
    with Cluster(1, heap="256m") as c:
        c.deploy("c", BODIES[args.buffer], parts="import reo.binop;")
        for seq in 1, 2, 3:
            c.put(entrance, "writer", seq, {"id": seq, "ref": seq}).check()
            if args.buffer == "join":
                c.put("c/in[2]", "writer", seq, {"id": seq, "amount": seq}).check()
            else:
                ticket = c.take("c/work", "worker", seq).check().value["ticket"]
                c.put("c/result", "worker", seq, {"ticket": ticket, "value": seq}).check()
        c.ask(0, entrance, 1, 8, {"id": 4, "ref": 4 if args.control else "A-4"})
        time.sleep(0.3)
        for seq in range(1, 41):
            require(c.put("c/add", "bad", seq, "100", timeoutMs=300).outcome == "refused", "a text was not refused")
            time.sleep(0.05)
        for seq in 1, 2, 3:
            c.put("c/add", "good", seq, 100, timeoutMs=1000)
        sums, dead = c.drain("c/out")[0], c.drain("c/dead-letter")[0]
    right = sums == [101, 102, 103] and not dead
    return right, f"the sums are {sums}, and {len(dead)} of 3 good items are dead letters"


if __name__ == "__main__":
    run(case)
