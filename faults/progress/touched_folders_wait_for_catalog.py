#!/usr/bin/env python3
"""Without a catalog leader, restarts go on, also if the folders' owner or mode was set meanwhile.

A cluster of three grows to six, so that s4's shard has its copies on s4, s5 and s6. It runs a queue with three items.
All servers stop. Only s4 to s6 and two of the catalog's servers start again, and must give the items. `--way chown`
first gives their folders the owner that they have already, as a container's entry point does at each start. With
`--way upgrade --release DIR` the cluster was of release 0.2.0 until then. `--control` does neither.
"""

import os
import subprocess
import time
from pathlib import Path

from harness import cluster as library
from harness.backups import LATER, BackedUp
from harness.cluster import Verdict, options, require, run, say, until

OPTIONS = options(way=("chown", "upgrade"), release="", control=False)


def case() -> Verdict:
    own = library.TIDELOCK
    if OPTIONS.release:
        library.TIDELOCK = Path(OPTIONS.release) / "bin/tidelock"
    with BackedUp(heap="256m") as cluster:
        cluster.grow_around_queue()
        time.sleep(2)
        cluster.stop_all()
        if OPTIONS.way == "upgrade" and not OPTIONS.control:
            library.TIDELOCK = own
        for server in *LATER, 0, 1:
            if OPTIONS.way == "chown" and not OPTIONS.control:
                subprocess.run(["chown", "-R", str(os.getuid()), cluster.servers[server].data], check=True)
            cluster.launch_apart([server])
        require(until(lambda: cluster.status(3).get("servers"), 40), "s4 did not start")
        got, last = cluster.drain("q/out", via=3, patience=20)
        say([wait for wait in cluster.waits(3) if "backup" in wait], last)
        return got == [1, 2, 3], f"the queue gave {got}"


run(case)
