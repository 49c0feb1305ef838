#!/usr/bin/env python3
"""A reader whose takes are refused for a limit says so, or waits quietly (docs/limits.md).

A stored item of 1 MB has a step that is too large for 512 MB heaps. A Python reader that iterates over that step's
port must not have the cluster save refusals as fast as it can. With `--control` the item has 10 KB.
"""

import time

from harness import services
from harness.cluster import Cluster, Verdict, options, run

FAN = """(in, out, o[1..36]) { fifo<10>(in, h) sync(h, out)
    for i = 1..36 { transformer<"value + '" + i + "'">(h, x[i]) fifo<10>(x[i], o[i]) } }"""
READER = """
import tidelock
reader = tidelock.connect().reader("fan/out", "customs")
print("open")
for taken in reader:
    reader.acknowledge(taken.seq)
"""


def case() -> Verdict:
    args = options(control=False)
    with Cluster(heap="512m") as c:
        c.deploy("fan", FAN)
        reader = services.start(c, services.command(c, "python", READER))
        services.hear(reader)
        c.put("fan/in", "crane", 1, "x" * (10_000 if args.control else 1_000_000)).check()
        time.sleep(5)
        refusals = int(sum(c.metric("refusals_total", server) for server in range(c.size)))
        state = "still iterates" if reader.poll() is None else "has ended"
    return refusals < 5000, f"{refusals} takes were refused in 5 s, and the reader {state}"


if __name__ == "__main__":
    run(case)
