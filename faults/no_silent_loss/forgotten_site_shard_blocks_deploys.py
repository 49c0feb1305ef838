#!/usr/bin/env python3
"""A shard that an earlier catalog has forgotten is named by `recover`, and its connector can be deployed again.

Three servers at one site are backed up, and then get their first `durability: site` queue, and so a new shard. The
catalog is put back with every `catalog.json.gz`. With `--control` the shard was made before the backup, for another
connector, and `status` names the queue.
"""

import time

from harness.backups import SEEDS, BackedUp
from harness.cluster import QUEUE, Verdict, options, require, run, say, until

OPTIONS = options(control=False)
RULES = '[{nodes: "*", site: a, durability: site}]'


def case() -> Verdict:
    with BackedUp(heap="256m") as cluster:

        def launch() -> None:
            for server in SEEDS:
                cluster.launch(server, SEEDS, "--machine", f"m{server}", site="a")

        launch()
        require(cluster.becomes_healthy(3), cluster.waits())
        for spare in SEEDS if OPTIONS.control else []:
            cluster.deploy(f"spare{spare}", QUEUE, RULES)
        time.sleep(1)
        cluster.back_up("earlier")
        cluster.deploy("yard", QUEUE, RULES)
        cluster.put("yard/in", "w", 1, 1).check()
        forgotten = f"forgotten shard {cluster.fragment('yard')['shard']} "
        cluster.stop_all()
        cluster.put_back_catalog("earlier", SEEDS)
        launch()
        require(until(lambda: all(map(cluster.ready, SEEDS)), 60), "they did not start")
        named = until(lambda: forgotten in str(cluster.recoveries) or "yard" in str(cluster.waits()), 10)
        say("status names it:", named, "- healthy:", cluster.healthy())
        for _ in range(3):
            result = cluster.try_deploy("yard", QUEUE, rules=RULES)
            say("deploy:", result.code, result.last_line)
            if result.code == 0:
                break
            time.sleep(5)
        return named and result.code == 0, f"named: {named}, and deploying it again exits {result.code}"


run(case)
