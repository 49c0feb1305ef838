#!/usr/bin/env python3
"""However short its timeout, a take is not refused while an acknowledged item waits in its buffer, and nobody else
takes.

A `fifo` has its ends at two sites, 60 ms apart, and nothing fails. Each take is sent after a put has been acknowledged,
with a timeout of 0. With --control the buffer is whole, and only its reader is at the other site.
"""

from harness.cluster import Verdict, options, run
from harness.sites import Client, Sites, pins

ARGS = options(control=False)
ITEMS = 30


def case() -> Verdict:
    with Sites("--rtt", "a-b=60ms,a-c=4ms,b-c=60ms") as cluster:
        rules = pins(a="in m", b="out") if ARGS.control else pins(a="in", b="m out")
        cluster.deploy("q", "(in, out) { fifo<1000>(in, m) sync(m, out) }", rules)
        writer, reader = Client(cluster, "q/in", "writer", 0), Client(cluster, "q/out", "reader", 1)
        refused = 0
        for item in range(ITEMS):
            writer.put(item, 10).check()
            if not reader.take(0).ok:
                refused += 1
                reader.take(10).check()
    return not refused, f"{refused} of {ITEMS} takes were refused beside an acknowledged item"


run(case)
