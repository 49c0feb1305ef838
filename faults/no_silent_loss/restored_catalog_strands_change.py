#!/usr/bin/env python3
"""Putting back the catalog costs no items, even if it was lost in the middle of a change (docs/operations.md).

A queue with 60 items is being changed when all servers crash and all copies of the catalog are lost. The operator puts
back an earlier `groups/shard-0` and leaves `catalog.json.gz` alone. The change must finish or be called off, if need be
after the deploy is repeated, and the items must be there. `--control` crashes the servers at the same moment, and keeps
the catalog.
"""

import signal

from harness.backups import CATALOG, SEEDS, BackedUp
from harness.cluster import QUEUE, Verdict, background, options, require, run, say, until

OPTIONS = options(control=False)
CHANGED = "(in, out) { fifo<2000>(in, out) }"
ITEMS = 60


def case() -> Verdict:
    with BackedUp(heap="1g") as cluster:
        cluster.launch_all(SEEDS)
        require(cluster.becomes_healthy(3), cluster.waits())
        cluster.deploy("q", QUEUE, cluster.site_of(0))
        cluster.back_up("backup")
        for seq in range(1, ITEMS + 1):
            cluster.put("q/in", "w", seq, [seq, "x" * 500_000], done=seq - 1).check()
        background(lambda: cluster.try_deploy("q", CHANGED, "--yes", rules=cluster.site_of(1)))
        require(until(lambda: any("REPLACING" in cluster.viewed(s) for s in SEEDS), 20, 0.002), "missed the moment")
        cluster.stop_all(signal.SIGKILL)
        cluster.kill_commands()
        if not OPTIONS.control:
            cluster.lose(CATALOG)
            cluster.put_back("backup", 0, CATALOG)
        cluster.launch_all(SEEDS)
        if not until(lambda: cluster.states() == ["running"], 20):
            say("q is", cluster.states(), "and status --check exits with", cluster.cli("status", "--check").code)
            again = background(lambda: cluster.try_deploy("q", CHANGED, "--yes", rules=cluster.site_of(1)))
            say("undeploy:", cluster.call("undeploy", {"name": "q"}, via=1))
            say("deploy again:", again.result().text if again.done() else "still waits")
        items, last = cluster.drain("q/out", patience=3)
        got = [item[0] for item in items]
        figure = f"{len(got)} of {ITEMS} items can be taken; q is {cluster.states()}; {last}"
        return got == list(range(1, ITEMS + 1)), figure


run(case)
