"""A named writer that is closed while its put is saved, and another session keeps the connection."""

import time

from harness.cluster import Cluster, Verdict
from harness.narrow_link import narrow_link
from harness.services import command, hear, start

SERVICE = """
import sys, time, tidelock
cluster = tidelock.connect()
other = cluster.writer("m/low", "routine")
with cluster.writer("m/high", "alarms") as writer:
    writer.submit(7)
    time.sleep(1)
    for _ in range(int(sys.argv[1])):
        writer.submit("x" * 1_000_000)
    time.sleep(0.2)
input("closed\\n")"""


def take_after_close(seconds: int, large_puts: int = 0, mbit: float = 0) -> Verdict:
    with Cluster(1, "512m") as c:
        c.deploy("m", "(high, low, out) { prioritymerger(high, low, out) }")
        hear(start(c, command(c, "python", SERVICE), large_puts, addresses=narrow_link(c.servers[0].address, mbit)))
        time.sleep(seconds)
        taken = c.take("m/out", "reader", 1, timeoutMs=500)
    return taken.outcome == "refused", f"{seconds} s after close() had returned, a take got {taken}"
