#!/usr/bin/env python3
"""Puts that still wait a second after a named writer's `close()` are withdrawn (docs/clients.md).

This checkout's library has one small put saved at a server of release 0.4.0, whose folder `--release` names. The writer
is closed, and another session keeps the connection. A take after that must get nothing. With `--control` the server is
of this checkout.
"""

import time
from pathlib import Path

from harness import cluster
from harness.cluster import Cluster, Verdict, options, require, run
from harness.services import command, hear, start

SERVICE = """
import time, tidelock
cluster = tidelock.connect()
other = cluster.writer("m/low", "routine")
with cluster.writer("m/high", "alarms") as writer:
    writer.submit(7)
    time.sleep(1)
input("closed\\n")"""


def case() -> Verdict:
    args = options(release="", control=False)
    if not args.control:
        require(args.release, "pass --release")
        cluster.TIDELOCK = Path(args.release, "bin/tidelock").absolute()
    with Cluster(1, "512m") as c:
        c.deploy("m", "(high, low, out) { prioritymerger(high, low, out) }")
        hear(start(c, command(c, "python", SERVICE)))
        time.sleep(3)
        taken = c.take("m/out", "reader", 1, timeoutMs=500)
    return taken.outcome == "refused", f"3 s after close() had returned, a take got {taken}"


run(case)
