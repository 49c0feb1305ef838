#!/usr/bin/env python3
"""Puts that still wait a second after a named writer's `close()` are withdrawn (docs/clients.md).

A named writer on a link of 4 Mbit/s has a small put saved at the high input of a `prioritymerger` that nobody reads,
and three of 1 MB on their way. It is closed, and another session keeps the connection. A take 6 s after `close()` has
returned must get nothing. With `--control` the link has 800 Mbit/s.
"""

import time

from harness.cluster import Cluster, Verdict, options, run, say
from harness.narrow_link import narrow_link
from harness.services import command, hear, start

SERVICE = """
import time, tidelock
cluster = tidelock.connect()
other = cluster.writer("m/low", "routine")
with cluster.writer("m/high", "alarms") as writer:
    writer.submit(7)
    time.sleep(1)
    for _ in range(3):
        writer.submit("x" * 1_000_000)
    time.sleep(0.2)
input("closed\\n")"""


def case() -> Verdict:
    args = options(control=False, mbits=4)
    with Cluster(1, "512m") as c:
        c.deploy("m", "(high, low, out) { prioritymerger(high, low, out) }")
        address = narrow_link(c.servers[0].address, 800 if args.control else args.mbits)
        say(hear(start(c, command(c, "python", SERVICE), addresses=address)))
        time.sleep(6)
        taken = c.take("m/out", "reader", 1, timeoutMs=500)
    return taken.outcome == "refused", f"6 s after close() had returned, a take got {taken}"


run(case)
