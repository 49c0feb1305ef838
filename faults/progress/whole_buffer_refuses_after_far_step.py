#!/usr/bin/env python3
"""However short its timeout, a take is not refused beside an acknowledged item, nor a put beside a free place.

A router at site a feeds a `fifo` that lies at site b with its reader. One client puts, and after the acknowledgement
takes, each with a timeout of 0. With `--shape merger` the `fifo` lies with its writer, and feeds a merger at the other
site. Nothing else runs, and no server fails. With --control the client waits 0.3 s before each request.
"""

import time
from collections import Counter

from harness.cluster import Verdict, now, options, run
from harness.sites import Client, Sites, pins

SHAPES = {
    "router": ("xrouter(in, x[1..2]) sync(x[1], other) sync(x[2], m) fifo<1>(m, out)", pins(a="in other", b="m out")),
    "merger": ("fifo<1>(in, m) sync(m, out) sync(other, out)", pins(a="in m", b="other out")),
}


def case() -> Verdict:
    args = options(control=False, shape=tuple(SHAPES))
    channels, rules = SHAPES[args.shape]
    with Sites("--rtt", "a-b=30ms,a-c=30ms,b-c=30ms") as cluster:
        cluster.deploy("q", f"(in, other, out) {{ {channels} }}", rules, "import reo.xrouter;")
        writer, reader = Client(cluster, "q/in", "c", 0), Client(cluster, "q/out", "c", 1)
        refused: Counter[str] = Counter()
        rounds, end = 0, now() + 12
        while now() < end:
            rounds += 1
            time.sleep(0.3 * args.control)
            if writer.put(rounds, 0).outcome == "refused":
                refused["puts"] += 1
                writer.put(rounds, 20).check()
            time.sleep(0.3 * args.control)
            if reader.take(0).outcome == "refused":
                refused["takes"] += 1
                reader.take(20).check()
    return not refused, f"refused beside an item or a free place, in {rounds} rounds: {dict(refused)}"


run(case)
