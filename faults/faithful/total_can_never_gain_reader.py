#!/usr/bin/env python3
"""A cell that gains a reader keeps its value, or the refusal has a way on that loses nothing.

A `readwrite` keeps a running total behind a filter. One change edits the filter, and more items are added. A later
change only adds a reader. A `readwrite` never empties, so a refusal is for ever. `--control` leaves out the first edit.
"""

from harness.cluster import Cluster, Verdict, options, run, say

BODY = '(in, out{1}) {{ filter<"value > {0}">(in, x) readwrite<"a + b">(y, x) sync(y, out) {2} }}'
PARTS = "import reo.readwrite;"


def case() -> Verdict:
    limit = 0 if options(control=False).control else 1
    with Cluster(size=1, heap="512m") as cluster:
        cluster.deploy("total", BODY.format(0, "", ""), parts=PARTS)
        cluster.put("total/in", "writer", 1, 5).check()
        cluster.try_deploy("total", BODY.format(limit, "", ""), "--yes", parts=PARTS).check()
        for seq in 2, 3:
            cluster.put("total/in", "writer", seq, 5).check()
            cluster.take("total/out", "reader", seq - 1).check()
            change = cluster.try_deploy("total", BODY.format(limit, ", board", "sync(y, board)"), "--yes", parts=PARTS)
            say(f"exit {change.code}: {change.text}")
            if change.code == 0:
                break
    return change.code == 0, f"adding a reader exits with {change.code}"


run(case)
