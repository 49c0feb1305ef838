#!/usr/bin/env python3
"""Bad items never wedge a connector, also if they fill a `jobs` (docs/semantics.md, When an expression fails).

As bad_items_fill_keyed_buffer, but a job is a record, and its result is twice its field `n`. Both places hold jobs with
texts there. The producer is mended, and its job waits to enter. Then numbers are put to be added to the results, and
one of forty must get its sum. With --control the jobs are bare values.
"""

import time

from harness.cluster import Cluster, Verdict, background, options, run

BODY = """(in, work, result, failed, add, out) { jobs<"", "1h", 3, 2>(in, work, result, ok, failed)
  binop<"a + b.value">(add, ok, sum) fifo<10>(sum, out) }"""


def case() -> Verdict:
    control = options(control=False).control
    with Cluster(1, heap="256m") as c:

        def produce(seq: int, number: int | str) -> None:
            if c.put("c/in", "writer", seq, number if control else {"n": number}, timeoutMs=10_000).ok:
                ticket = c.take("c/work", "worker", seq).check().value["ticket"]
                c.put("c/result", "worker", seq, {"ticket": ticket, "value": number * 2}).check()

        c.deploy("c", BODY, parts="import reo.binop;")
        produce(1, "1")
        produce(2, "2")
        mended = background(lambda: produce(3, 3))
        for seq in range(1, 41):
            time.sleep(0.1)
            if c.put("c/add", "good", seq, 100, timeoutMs=2000).ok:
                break
        mended.result()
        sums, dead = c.drain("c/out")[0], c.drain("c/dead-letter")[0]
    return sums == [106], f"the sums are {sums}, and {len(dead)} of 2 bad items are dead letters"


if __name__ == "__main__":
    run(case)
