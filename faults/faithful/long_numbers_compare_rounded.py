#!/usr/bin/env python3
"""A filter's `==` is exact, as keys are. Two ids beyond 64 bits differ in their last digit, so a filter for equal ids
must not pass them. With `--control` they fit 64 bits.
"""

from harness.cluster import Cluster, Verdict, options, run


def case() -> Verdict:
    first = 2**62 if options(control=False).control else 2**70
    with Cluster(1, "256m") as c:
        c.deploy("same", '(in, out) { filter<"value.a == value.b">(in, x) fifo<9>(x, out) }')
        put = c.put("same/in", "writer", 1, {"a": first, "b": first + 1})
        passed = c.drain("same/out")[0]
    return not passed, f"the put was {put.outcome}, and {len(passed)} pairs of different ids passed as equal"


run(case)
