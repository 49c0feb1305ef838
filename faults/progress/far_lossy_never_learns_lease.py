"""Puts with a short timeout pass a `lossy` whose reader waits at a distant site.

The writer is at site a, and the reader 60 ms away. The writer puts twice a second with a timeout of 50 ms, which is no
obstacle since the step holds the put from its start. With --control, one put with a long timeout comes first.
"""

import time

from harness.cluster import Verdict, options, run
from harness.sites import Client, Sites, pins

PUTS = 20


def case() -> Verdict:
    args = options(rtt=60, timeout_ms=50, control=False)
    with Sites("--rtt", f"a-b={args.rtt}ms") as cluster:
        cluster.deploy("tap", "(in, out) { lossy(in, out) }", pins(a="in", b="out"))
        writer = Client(cluster, "tap/in", "writer", cluster.leader("tap", "in"))
        cluster.start("take", "tap/out", "--follow", heap="128m")
        time.sleep(3)
        if args.control:
            writer.put(0, 10).check()
        completed = 0
        for item in range(PUTS):
            completed += writer.put(item, args.timeout_ms / 1000).ok
            time.sleep(0.5)
        return completed >= PUTS - 2, f"{completed} of {PUTS} puts completed"


run(case)
