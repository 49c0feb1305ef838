#!/usr/bin/env python3
"""Twelve fifos are emptied together, by one step. Each has one acknowledged item of 2 MB, which is well
within the shard's share at a heap of 512 MB. Twelve readers wait, and must get the items, as they do from 0.2.0.
With `--control` the items have 1 MB.

With `--relief` the items have 1.7 MB, and fit but for a large idle connector. That is undeployed while the readers
wait, so they must then get the items. With `--control` too, it is undeployed before the items are put."""

import time

from harness.cluster import Cluster, Verdict, options, run, say

BARRIER = """(in[1..{n}], out[1..{n}]) {{ for i = 1..{n} {{ fifo<10>(in[i], x[i]) sync(x[i], out[i]) }}
    for i = 2..{n} syncdrain(x[1], x[i]) }}"""
IDLE = "(in[1..8000], out[1..8000]) { for i = 1..8000 fifo<10>(in[i], out[i]) }"


def case() -> Verdict:
    args = options(control=False, relief=False, heap="512m", buffers=12)
    size = 1_700_000 if args.relief else 1_000_000 if args.control else 2_000_000
    numbers = range(1, args.buffers + 1)
    with Cluster(heap=args.heap) as c:
        c.deploy("join", BARRIER.format(n=args.buffers), c.site_of(0))
        if args.relief:
            c.deploy("idle", IDLE, c.site_of(0))
            if args.control:
                c.cli("undeploy", "idle").check()
            time.sleep(3)
        for i in numbers:
            c.put(f"join/in[{i}]", "crane", 1, chr(64 + i) * size).check()
        takes = [c.ask(0, f"join/out[{i}]", 1, 30 if args.relief else 15) for i in numbers]
        time.sleep(5)
        say(f"after 5 s, {sum(take.done() for take in takes)} takes have ended")
        say(c.cli("why", "join/out[1]").text[:600])
        if args.relief and not args.control:
            say(c.cli("undeploy", "idle").check().text)
        served = sum(take.result().ok for take in takes)
        if args.relief and not served:
            again = [c.ask(0, f"join/out[{i}]", 2, 5) for i in numbers]
            say(f"new takes got {sum(take.result().ok for take in again)} items")
            c.stop(home := c.leader("join"))
            again = [c.ask((home + 1) % 3, f"join/out[{i}]", 3, 8) for i in numbers]
            say(f"after a change of leader, takes got {sum(take.result().ok for take in again)} items")
    return served == args.buffers, f"{served} of {args.buffers} acknowledged items were delivered"


if __name__ == "__main__":
    run(case)
