#!/usr/bin/env python3
"""Bad items never wedge a connector, also if they fill a `jobs` or a `join` (docs/semantics.md).

Each of two places holds texts where numbers are meant. The producers are mended, and their numbers wait to enter. Then
numbers are put to be added to the outputs, and one of forty must get its sum. With `--bad results` only the worker
gave texts, so nothing shows which side is wrong. With `--control` the buffer has room.
"""

import time

from harness.cluster import Cluster, Verdict, background, options, run

BODIES = {
    "jobs": """(in, work, result, failed, add, out) { jobs<"", "1h", 3, PLACES>(in, work, result, ok, failed)
  binop<"a + b.value">(add, ok, sum) fifo<10>(sum, out) }""",
    "groups": """(in[1..2], late, add, out) { join<"value.id", "1h", PLACES>(in[1..2], ok, late)
  binop<"a + b.items[0].n + b.items[1].n">(add, ok, sum) fifo<10>(sum, out) }""",
}


def case() -> Verdict:
    args = options(bad=("jobs", "groups", "results"), control=False)
    with Cluster(1, heap="256m") as c:

        def produce(seq: int, number: int | str) -> None:
            if args.bad == "groups":
                for port in "c/in[1]", "c/in[2]":
                    c.put(port, "writer", seq, {"id": seq, "n": number}, timeoutMs=20_000)
            elif c.put("c/in", "writer", seq, number if args.bad == "jobs" else seq, timeoutMs=20_000).ok:
                ticket = c.take("c/work", "worker", seq).check().value["ticket"]
                c.put("c/result", "worker", seq, {"ticket": ticket, "value": number * 2}).check()

        body = BODIES.get(args.bad, BODIES["jobs"])
        c.deploy("c", body.replace("PLACES", "10" if args.control else "2"), parts="import reo.binop;")
        produce(1, "x")
        produce(2, "y")
        mended = background(lambda: produce(3, 3))
        for seq in range(1, 41):
            time.sleep(0.1)
            if c.put("c/add", "good", seq, 100, timeoutMs=2000).ok:
                break
        mended.result()
        sums, dead = c.drain("c/out")[0], c.drain("c/dead-letter")[0]
    return sums == [106], f"the sums are {sums}, and {len(dead)} of 2 bad items are dead letters"


run(case)
