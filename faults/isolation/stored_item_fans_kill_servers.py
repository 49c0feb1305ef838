#!/usr/bin/env python3
"""One put of 1 MB goes to 12 fifos. Behind each, one step gives it to 60 transformers, each with a fifo,
which is below a step's limit of 64 MiB. What does not fit must wait. No server may die, and the items of a plain
queue must stay readable, also after a restart. With `--control` the put has 10 KB."""

import time

from harness.cluster import Cluster, Verdict, options, run, say
from harness.neighbours import fill_queue, restart_and_read

FAN = """fan(in, out[1..n]) { fifo<10>(in, held)
    for i = 1..n { transformer<"value + '" + i + "'">(held, x[i]) fifo<10>(x[i], out[i]) } }"""


def case() -> Verdict:
    args = options(control=False, heap="512m", fans=12, branches=60)
    with Cluster(heap=args.heap) as c:
        queue = fill_queue(c)
        outs = f"[1..{args.branches}]"
        body = f"(in, out{outs}[1..{args.fans}]) {{ for j = 1..{args.fans} fan(in, out{outs}[j]) }}"
        c.deploy("fans", body, c.site_of(0), FAN)
        say(c.put("fans/in", "crane", 1, "x" * (10_000 if args.control else 1_000_000), timeoutMs=5000).check())
        time.sleep(15)
        return restart_and_read(c, queue, rest=15, patience=5)


if __name__ == "__main__":
    run(case)
