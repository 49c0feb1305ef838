#!/usr/bin/env python3
"""A saved put must not fire after its client has gone (docs/clients.md).

A high put waits, its server is killed, and its client goes too. A reader that comes after the failover must get
nothing. With `--control` the client goes a second before the server."""

import time

from harness.cluster import Cluster, Verdict, options, run
from harness.open_requests import Sent


def case() -> Verdict:
    control = options(control=False).control
    with Cluster(heap="512m") as c:
        c.deploy("gate", "(high, low, out) { prioritymerger(high, low, out) }")
        leader = c.leader("gate")
        put = Sent(c, leader, "put", "gate/high", "crane", seq=1, value="called off", timeoutMs=120_000)
        time.sleep(1)
        if control:
            put.close()
            time.sleep(1)
        c.stop(leader, "kill")
        put.close()
        time.sleep(14)
        take = c.ask(c.others(leader)[0], "gate/out", 1, 2).result()
    return take.outcome == "refused", f"14 s after the writer had gone, a take got {take}"


if __name__ == "__main__":
    run(case)
