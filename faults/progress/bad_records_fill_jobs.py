#!/usr/bin/env python3
"""Bad items never wedge a connector, also if they fill a `jobs` (docs/semantics.md, When an expression fails).

As bad_items_fill_keyed_buffer, but a job is a record, and its result is twice its field `n`. Both places hold jobs with
texts there. The producer is mended, and its job waits to enter. Then numbers are put to be added to the results, and
one of forty must get its sum. With --control the jobs are bare values.
"""

from harness import keyed_sums
from harness.cluster import Cluster, Verdict, options, run


def case() -> Verdict:
    control = options(control=False).control
    with Cluster(1, heap="256m") as c:

        def produce(seq: int, number: int | str) -> None:
            if c.put("c/in", "writer", seq, number if control else {"n": number}, timeoutMs=10_000).ok:
                keyed_sums.work(c, seq, number * 2)

        keyed_sums.deploy_jobs(c, 2)
        produce(1, "1")
        produce(2, "2")
        return keyed_sums.good_put_gets_through(c, lambda: produce(3, 3))


run(case)
