#!/usr/bin/env python3
"""A part that has left a shard does not run again, also beside a server that missed its move (operations.md).

A queue runs on a shard whose copies are on s4, s5 and s6, and they are backed up. Its leader s4 is killed or paused,
and the queue moves to s1's shard. The other servers stop, and s5 and s6 are put back. s4 returns with its own folder,
and so do they, 8 s before the catalog's servers, while a writer and a reader keep trying at s4. Each acknowledged item
must be taken once. With `--control` nothing is put back.
"""

import signal
import time

from harness.backups import LATER, SEEDS, BackedUp
from harness.cluster import Verdict, options, require, run, say, until

OPTIONS = options(fault=("kill", "pause"), control=False)
AWAY, *PARTNERS = LATER


def case() -> Verdict:
    with BackedUp(heap="256m") as cluster:
        cluster.grow_around_queue()
        time.sleep(1)
        cluster.back_up("backup")
        require(cluster.becomes_healthy(6), cluster.waits())
        require(until(lambda: cluster.fragment("q").get("server") == "s4", 20), "s4 does not lead")
        cluster.fail(OPTIONS.fault, AWAY)
        require(until(lambda: cluster.call("move", {"connector": "q", "to": "s1"}).ok, 30), "it did not move")
        say("new shard and catalog:", cluster.fragment("q")["copies"], cluster.status()["catalog"]["copies"])
        require(cluster.take("q/out", "early", 1).value == 1, "the first item did not come")
        for server in *SEEDS, *PARTNERS:
            cluster.stop(server)
        for server in [] if OPTIONS.control else PARTNERS:
            cluster.put_back("backup", server)
        cluster.launch_apart(PARTNERS)
        if OPTIONS.fault == "pause":
            require(until(lambda: all("servers" in cluster.status(each) for each in PARTNERS), 30), "no start")
            cluster.signal_all(signal.SIGCONT)
        else:
            cluster.launch_apart([AWAY])
        taken = [1, *cluster.race_for_queue(AWAY, lambda: cluster.launch_apart(SEEDS))]
    return taken == [1, 2, 3, 4], f"items 1 to 4 were acknowledged, and {taken} taken"


run(case)
