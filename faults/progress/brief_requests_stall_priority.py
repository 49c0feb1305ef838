#!/usr/bin/env python3
"""A priority merger goes on while both its high writer and its reader poll.

The high writer is at another site, and repeats puts with a short timeout. So does the reader with its takes. A patient
writer waits at the low input. There is no fault, and an item must flow at least every 3 s. With `--control` the reader
is patient.
"""

from functools import partial
from itertools import pairwise

from harness.cluster import Verdict, background, now, options, run
from harness.sites import Client, Sites, pins


def case() -> Verdict:
    args = options(rtt=40, put_ms=10, take_ms=30, seconds=10, control=False)
    with Sites("--rtt", f"a-b={args.rtt}ms,a-c=2ms,b-c={args.rtt}ms") as c:
        c.deploy("c", "(high, low, out) { prioritymerger(high, low, out) }", pins(a="low out", b="high"))
        end = now() + args.seconds

        def write(port: str, name: str, via: int, seconds: float) -> None:
            writer = Client(c, f"c/{port}", name, via)
            while now() < end:
                writer.put(port, seconds)

        background(partial(write, "low", "routine", 0, 5))
        for name in "first", "second":
            background(partial(write, "high", name, 1, args.put_ms / 1000))
        reader, times, items = Client(c, "c/out", "r", 0), [now()], []
        while now() < end:
            if (answer := reader.take(5 if args.control else args.take_ms / 1000)).ok:
                times.append(now())
                items.append(answer.value)
    gap = max(later - earlier for earlier, later in pairwise([*times, max(end, times[-1])]))
    return gap < 3, f"{items.count('high')} high and {items.count('low')} low items flowed, and none for {gap:.1f} s"


run(case)
