"""A change that 0.1.0 has recorded finishes by itself, or is called off, after the upgrade.

On 0.1.0 a queue with 10 items is changed: its take port is renamed, and it becomes `durability: site`. One server has
just crashed, so the change is recorded and waits (exit 3). All servers are then stopped, upgraded and started. The 10
items must be readable at one of the two ports. `--old` is the launcher of 080e06c. The controls are `--no-upgrade`,
which restarts 0.1.0, and `--keep-port`, which changes only the placement.
"""

import time
from pathlib import Path

from harness import cluster as library
from harness.cluster import Verdict, options, require, run, say, until
from harness.servers_by_hand import ByHand

QUEUE = "(in, out) { fifo<1000>(in, x) sync(x, out) }"
ITEMS = list(range(1, 11))


def case() -> Verdict:
    given = options(old="", no_upgrade=False, keep_port=False)
    require(given.old, "give --old")
    new, library.TIDELOCK = library.TIDELOCK, Path(given.old).absolute()
    port = "out" if given.keep_port else "billing"
    with ByHand(heap="256m") as cluster:

        def start_all() -> None:
            for server in range(3):
                cluster.launch(server, [0, 1, 2], "--expect", 3, "--machine", f"m{server}", site="a")

        def state() -> object:
            return [connector["state"] for connector in cluster.status().get("connectors", [])]

        start_all()
        require(cluster.becomes_healthy(3), "the cluster did not form")
        cluster.deploy("q", QUEUE)
        for item in ITEMS:
            cluster.put("q/in", "w", item, item).check()
        cluster.stop(2, "kill")
        time.sleep(5)
        rules = '[{nodes: "*", site: a, durability: site}]'
        changed = QUEUE.replace("out", port)
        change = library.background(lambda: cluster.try_deploy("q", changed, "--yes", rules=rules))
        require(until(lambda: change.done() or state() == ["changing"], 30), "the change did not begin")
        time.sleep(5)
        require(not change.done(), change.done() and change.result().text)
        cluster.kill_commands()
        for server in range(2):
            cluster.stop(server)
        if not given.no_upgrade:
            library.TIDELOCK = new
        start_all()
        until(lambda: state() == ["running"], 45)
        say("state:", state(), "status --check:", cluster.cli("status", "--check").code)
        got = []
        for name in {port, "out"}:
            items, last = cluster.drain(f"q/{name}", patience=5)
            say(f"q/{name}: {len(items)} items, then {last}")
            got += items
        if got != ITEMS:
            say("undeploy --force:", cluster.call("undeploy", {"name": "q", "force": True}, wait=45))
        return got == ITEMS, f"{len(got)} of {len(ITEMS)} acknowledged items can be taken after the restart"


run(case)
