"""A put with a short timeout enters an empty buffer, also while a `prioritymerger` behind it serves its low input.

As low_traffic_locks_high_buffer.py, but the alarms come every 2 s with a timeout of 50 ms. With --control there are no
low items.
"""

import time

from harness.cluster import Verdict, options, run
from harness.sites import Client, Sites, Traffic, pins

ALARMS = 10
BODY = "(alarm, low, out) { fifo<10>(alarm, high) prioritymerger(high, low, merged) sync(merged, out) }"


def case() -> Verdict:
    args = options(control=False)
    with Sites("--rtt", "a-b=60ms,b-c=60ms,a-c=60ms") as cluster:
        cluster.deploy("desk", BODY, pins(a="out", b="high low merged", c="alarm"))
        writer = Client(cluster, "desk/alarm", "w", cluster.leader("desk", "alarm"))
        completed = 0
        with Traffic(cluster, "desk/low", "desk/out", '"low"', 0 if args.control else 300):
            for _ in range(ALARMS):
                time.sleep(2)
                completed += writer.put("alarm", 0.05).ok
        return completed >= ALARMS - 1, f"{completed} of {ALARMS} alarms were accepted"


run(case)
