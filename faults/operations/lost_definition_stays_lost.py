#!/usr/bin/env python3
"""A connector whose definition a restored catalog lacks can be described and moved once it is deployed again.

docs/operations.md says so. A queue is deployed after the catalog's backup, and gets 5 items. The catalog is
lost and put back, and the same file is deployed again. `--control` takes the backup after the deploy.
"""

from harness.backups import CATALOG, SEEDS, BackedUp
from harness.cluster import QUEUE, Verdict, options, require, run, say

OPTIONS = options(control=False)


def case() -> Verdict:
    with BackedUp(heap="256m") as cluster:
        cluster.launch_all(SEEDS)
        require(cluster.becomes_healthy(3), cluster.waits())
        cluster.back_up("backup")
        cluster.deploy("q", QUEUE)
        if OPTIONS.control:
            cluster.back_up("backup")
        for item in range(1, 6):
            cluster.put("q/in", "w", item, item).check()
        cluster.stop_all()
        cluster.lose(CATALOG)
        cluster.put_back("backup", 0, CATALOG)
        cluster.launch_all(SEEDS)
        require(cluster.becomes_healthy(3), cluster.waits())
        say("deploy again:", cluster.try_deploy("q", QUEUE, "--yes").text)
        described = cluster.call("describe", {"connector": "q"})
        moved = cluster.call("move", {"connector": "q", "to": f"s{(cluster.leader('q') + 1) % 3 + 1}"})
        say("describe:", described, "\nmove:", moved)
        return described.ok and moved.ok, f"describe answers {described.status}, and move {moved.status}"


run(case)
