#!/usr/bin/env python3
"""Each connector gives an item to 60 branches, each with the same transformer and a fifo, whose readers are
at another site. Each gets two puts of 1 MB. No server may die, and the items of a plain queue must stay readable, also
after a restart. With `--control` the transformers' results differ."""

import time

from harness.cluster import Cluster, Verdict, options, run, say
from harness.neighbours import fill_queue, restart_and_read
from harness.sites import pins


def case() -> Verdict:
    args = options(control=False, heap="256m", connectors=12, near=False)
    stamp = '" + i + "' if args.control else "z"
    fan = f"""(in, out[1..60]) {{
        for i = 1..60 {{ transformer<"value + '{stamp}'">(in, x[i]) fifo<10>(x[i], out[i]) }} }}"""
    with Cluster(heap=args.heap) as c:
        queue = fill_queue(c)
        for number in range(args.connectors):
            here, there = "abc"[number % 3], "abc"[(number + 1) % 3]
            rules = c.site_of(number % 3) if args.near else pins(**{here: "in x*", there: "out*"})
            c.deploy(f"fan{number}", fan, rules)
        for seq in 1, 2:
            puts = [c.ask(0, f"fan{number}/in", seq, 6, "x" * 1_000_000) for number in range(args.connectors)]
            say([put.result().outcome for put in puts])
        time.sleep(2)
        return restart_and_read(c, queue, rest=5, patience=10)


run(case)
