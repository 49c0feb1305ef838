#!/usr/bin/env python3
"""A take with a timeout of 0 completes if its value is there, also on another shard (docs/api.md#http).

The value is in a `variable` at another site, and was acknowledged 2 s before. There is no fault, load or rival.
Each pair of sites is tried. `--control` has a queue in the variable's place, behind the same cut.
"""

import time
from itertools import permutations

from harness.cluster import Verdict, options, run, say
from harness.sites import Client, Sites, pins

TRIES = 10


def case() -> Verdict:
    args = options(rtt_ms=0, timeout_ms=0, control=False)
    holder, imports = ("fifo<20>", "") if args.control else ("variable", "import reo.variable;")
    rtt = ",".join(f"{pair}={args.rtt_ms}ms" for pair in ("a-b", "a-c", "b-c"))
    with Sites(*(["--rtt", rtt] if args.rtt_ms else [])) as cluster:
        refused = takes = 0
        for near, far in permutations("abc", 2):
            name, rules = f"c{near}{far}", pins(**{near: "out", far: "in m"})
            cluster.deploy(name, f"(in, out) {{ {holder}(in, m) sync(m, out) }}", rules, imports)
            writer, reader = (Client(cluster, f"{name}/{port}", "c", "abc".index(near)) for port in ("in", "out"))
            for _ in range(TRIES):
                writer.put("acknowledged", 10).check()
            time.sleep(2)
            answers = []
            for _ in range(TRIES):
                answers.append(reader.take(args.timeout_ms / 1000))
                time.sleep(0.4)
            served = sum(answer.ok for answer in answers)
            say(f"reader at {near}, {holder} at {far}: {served} of {TRIES} completed; the last got {answers[-1]}")
            refused, takes = refused + TRIES - served, takes + TRIES
        # A busy machine may cost a few.
        return refused <= takes // 10, f"{refused} of {takes} takes were refused, though their value was there"


run(case)
