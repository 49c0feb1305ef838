#!/usr/bin/env python3
"""A server that comes back learns the catalog from its peers, whichever servers were replaced meanwhile.

s4 is paused. Three servers are added, and the three founders removed. Then s4 goes on, and must become ready.
`--control` removes only two of the founders.
"""

import signal

from harness.backups import SEEDS, BackedUp
from harness.cluster import Verdict, options, require, run, say, until

PATIENCE = 25


def case() -> Verdict:
    args = options(control=False)
    with BackedUp(heap="256m") as cluster:
        cluster.launch_all(range(4), "--expect", 4, "--replace-after", "5s")
        require(cluster.becomes_healthy(4), "the cluster did not start")
        cluster.fail("pause", 3)
        cluster.launch_all(range(4, 7), "--replace-after", "5s")
        require(cluster.becomes_healthy(7, via=4), "the copies of s4 were not replaced")
        leaving = SEEDS[args.control :]
        for server in leaving:
            cluster.call("remove", {"server": cluster.servers[server].id}, 4).check()
        require(until(lambda: not any(map(cluster.alive, leaving)), 20), "a removed server runs on")
        cluster.signal_all(signal.SIGCONT)

        def entry() -> tuple[bool, str]:
            return next((one["up"], one["state"]) for one in cluster.status(4)["servers"] if one["id"] == "s4")

        back = until(lambda: entry() == (True, "active") and cluster.ready(3), PATIENCE)
        say("status has s4 as", entry())
    return back, "s4 is back" if back else f"s4 is not back after {PATIENCE} s"


run(case)
