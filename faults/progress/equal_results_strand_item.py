#!/usr/bin/env python3
"""An acknowledged item of 900 KB leaves a fifo for 40 readers, each behind the same transformer. That step
gives one value, far below what limits.md allows of "different values", so the waiting readers must get it.
All is on one shard. With `--control` one transformer serves all readers."""

import time

from harness.cluster import Cluster, Verdict, options, run, say

COUNT = 40
STAMP = "transformer<\"value + '!'\">"


def case() -> Verdict:
    args = options(control=False)
    one, each = (STAMP, "sync") if args.control else ("sync", STAMP)
    body = f"(in, out[1..{COUNT}]) {{ fifo<10>(in, x) {one}(x, hub) for i = 1..{COUNT} {{ {each}(hub, out[i]) }} }}"
    with Cluster(heap="512m") as c:
        c.deploy("fan", body, c.site_of(0))
        c.put("fan/in", "crane", 1, "x" * 900_000).check()
        takes = [c.ask(i % 3, f"fan/out[{i}]", 1, 20) for i in range(1, COUNT + 1)]
        time.sleep(8)
        say(c.cli("why", "fan/out[1]").text[:400])
        served = sum(take.result().ok for take in takes)
    return served == COUNT, f"{served} of {COUNT} readers got the acknowledged item"


run(case)
