#!/usr/bin/env python3
"""Bad items that fill a `jobs` are reported, and `dead add` frees it (docs/semantics.md).

As bad_items_fill_keyed_buffer, but a job is a record, and its result is twice its field `n`. Both places hold jobs with
texts there. With --control the jobs are bare values.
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
        return keyed_sums.good_put_gets_through(c, ["11", "22"], lambda: produce(3, 3))


run(case)
