#!/usr/bin/env python3
"""Bad puts are refused, and cost no good item of a full `jobs` or `join`: only the item at fault is blamed.

The buffer's output, a number, is added to a put. Forty texts are put, and then numbers, which must get their sums.
With `--control` the buffer has room.
"""

import time

from harness.cluster import Cluster, Verdict, options, require, run

BODIES = {
    "jobs": """(in, work, result, failed, add, out) { jobs<"", "1h", 3, PLACES>(in, work, result, ok, failed)
  binop<"a + b.value">(add, ok, sum) fifo<10>(sum, out) }""",
    "join": """(in[1..2], late, add, out) { join<"value", "1h", PLACES>(in[1..2], ok, late)
  binop<"a + b.key">(add, ok, sum) fifo<10>(sum, out) }""",
}


def case() -> Verdict:
    args = options(buffer=tuple(BODIES), control=False)
    with Cluster(1, heap="256m") as c:
        c.deploy("c", BODIES[args.buffer].replace("PLACES", "10" if args.control else "3"), parts="import reo.binop;")
        for seq in 1, 2, 3:
            if args.buffer == "join":
                c.put("c/in[1]", "writer", seq, seq).check()
                c.put("c/in[2]", "writer", seq, seq).check()
            else:
                c.put("c/in", "writer", seq, seq).check()
                ticket = c.take("c/work", "worker", seq).check().value["ticket"]
                c.put("c/result", "worker", seq, {"ticket": ticket, "value": seq}).check()
        for seq in range(1, 41):
            require(c.put("c/add", "bad", seq, "100", timeoutMs=2000).outcome == "refused", "a text was not refused")
            time.sleep(0.05)
        for seq in 1, 2, 3:
            c.put("c/add", "good", seq, 100, timeoutMs=1000)
        sums, dead = c.drain("c/out")[0], c.drain("c/dead-letter")[0]
    return (
        sums == [101, 102, 103] and not dead,
        f"the sums are {sums}, and {len(dead)} of 3 good items are dead letters",
    )


run(case)
