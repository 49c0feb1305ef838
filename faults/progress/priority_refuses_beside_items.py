#!/usr/bin/env python3
"""However short its timeout, a take is not refused while an acknowledged item waits for it in a buffer.

Two queues feed a `prioritymerger` at site a, and the high one's writer is at site b. One client puts a low item, then
a high one, and after both acknowledgements takes with a timeout of 0. Nothing else runs, and no server fails. With
--control it waits half a second before the take. With --far the high queue ends at site c.
"""

import time

from harness.cluster import Verdict, now, options, run
from harness.sites import Client, Sites, pins

BODY = "(hi, lo, out) { fifo<10>(hi, h) fifo<10>(lo, l) prioritymerger(h, l, out) }"


def case() -> Verdict:
    args = options(control=False, far=False)
    with Sites("--rtt", "a-b=4ms,a-c=40ms,b-c=20ms") as cluster:
        cluster.deploy("p", BODY, pins(a="lo out", b="hi", c="h" if args.far else ""))
        low, high, reader = (Client(cluster, f"p/{port}", "c", via) for port, via in (("lo", 0), ("hi", 1), ("out", 0)))
        takes = refused = 0
        end = now() + 20
        while now() < end:
            low.put("low", 20).check()
            high.put("high", 20).check()
            time.sleep(0.5 * args.control)
            takes += 1
            if reader.take(0).outcome == "refused":
                refused += 1
                reader.take(20).check()
            reader.take(20).check()
    return not refused, f"{refused} of {takes} takes were refused beside two acknowledged items"


run(case)
