#!/usr/bin/env python3
"""One acknowledged item of 2 MB is copied to 34 fifos, which one step empties together. That step moves
one value, far below the 64 MiB of "different values" that a step may, so the waiting readers must get it. The put
is at another site than the fifos' readers. With `--control` all is at one site."""

import time

from harness.cluster import Cluster, Verdict, options, run, say

COUNT = 34
BODY = f"""(in, out[1..{COUNT}]) {{ for i = 1..{COUNT} {{ fifo<10>(in, x[i]) sync(x[i], out[i]) }}
    for i = 2..{COUNT} syncdrain(out[1], out[i]) }}"""


def case() -> Verdict:
    args = options(control=False)
    readers = "a" if args.control else "b"
    rules = f'[{{nodes: "in", site: a}}, {{nodes: "x*", site: {readers}}}, {{nodes: "out*", site: {readers}}}]'
    with Cluster() as c:
        c.deploy("join", BODY, rules)
        c.put("join/in", "crane", 1, "x" * 2_000_000).check()
        takes = [c.ask(i % 3, f"join/out[{i}]", 1, 20) for i in range(1, COUNT + 1)]
        time.sleep(8)
        say(c.cli("why", "join/out[1]").text[:400])
        served = sum(take.result().ok for take in takes)
    return served == COUNT, f"{served} of {COUNT} readers got the acknowledged item"


run(case)
