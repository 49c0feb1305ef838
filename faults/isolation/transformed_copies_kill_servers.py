#!/usr/bin/env python3
"""Past a shard's share "writers wait". Each connector gives an item to 60 branches, each with a transformer of
its own and a fifo, so a step stays below its limit of 64 MiB. Each gets two puts of 1 MB. No server may die, and the
items of a plain queue must stay readable, also after a restart. With `--control` the puts have 10 KB."""

import time

from harness.cluster import Cluster, Verdict, options, run, say
from harness.neighbours import fill_queue, restart_and_read

FAN = """(in, out[1..60]) { for i = 1..60 { transformer<"value + '" + i + "'">(in, x[i]) fifo<10>(x[i], out[i]) } }"""


def case() -> Verdict:
    args = options(control=False, heap="256m", connectors=3)
    with Cluster(heap=args.heap) as c:
        queue = fill_queue(c)
        for number in range(args.connectors):
            c.deploy(f"fan{number}", FAN, c.site_of(number % c.size))
        value = "x" * (10_000 if args.control else 1_000_000)
        for seq in 1, 2:
            puts = [c.ask(0, f"fan{number}/in", seq, 6, value) for number in range(args.connectors)]
            say([put.result().outcome for put in puts])
        time.sleep(2)
        return restart_and_read(c, queue, rest=5, patience=10)


if __name__ == "__main__":
    run(case)
