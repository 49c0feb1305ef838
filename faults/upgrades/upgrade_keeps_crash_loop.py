#!/usr/bin/env python3
"""A cluster that 0.2.0 left dying at each start comes up after the upgrade (CHANGELOG.md, 0.3.0).

On 0.2.0, small changes of placement overfill a shard until servers die, as in `small_changes_overfill_shard`. After the
upgrade no server may die, and an item must be there. `--old` is 0.2.0's launcher. `--control` also raises the heaps.
"""

import time
from pathlib import Path

from harness import cluster as library
from harness.cluster import QUEUE, Cluster, Verdict, options, require, run


def case() -> Verdict:
    given = options(old="", control=False)
    require(given.old, "give --old")
    new, library.TIDELOCK = library.TIDELOCK, Path(given.old).absolute()
    with Cluster(heap="256m") as cluster:
        cluster.cli("balancer", "off").check()
        cluster.deploy("model", QUEUE)
        connector = cluster.call("describe", {"connector": "model"}).check().body["connector"]
        for number in range(40):
            name = f"queue{number}"
            there, here = (
                {"name": name, "connector": connector, "placement": [{"nodes": "*", "site": site}], "confirm": True}
                for site in "ba"
            )
            answer = cluster.call("deploy", there)
            for seq in range(1, 141):
                if answer.ok:
                    answer = cluster.put(f"{name}/in", "writer", seq, "x" * 100_000, 1, done=seq - 1, timeoutMs=5000)
            if not (answer.ok and cluster.call("deploy", here).ok):
                break
        time.sleep(3)
        require(cluster.dead(), "0.2.0 did not die")
        cluster.kill_everything()
        library.TIDELOCK = new
        if given.control:
            cluster.heap = "1g"
        cluster.start_up()
        time.sleep(20)
        cluster.reload()
        cluster.explain_deaths()
        dead = cluster.dead()
        via = next((server for server in range(3) if cluster.alive(server)), 0)
        cluster.healthy()  # Drops the connection from before the restart.
        taken = cluster.take("queue0/out", "reader", 1, via, timeoutMs=5000)
        return not dead and taken.ok, f"{dead} of 3 servers die after the upgrade, and a take is {taken.outcome}"


run(case)
