#!/usr/bin/env python3
"""Once the later catalog is back, a `durability: site` queue can be deployed, whatever shards the earlier one made.

A cluster gains a second site of three. The catalog from before is put back with all `catalog.json.gz`, and then
the later one, as docs/operations.md allows. Then `durability: site` queues are deployed, and each must take a
put. With `--control` the later catalog is put back both times.
"""

import time

from harness.backups import SEEDS, BackedUp
from harness.cluster import QUEUE, Verdict, options, require, run, say, until

OPTIONS = options(control=False)
RULES = '[{nodes: "*", site: b, durability: site}]'
ALL = range(6)


def case() -> Verdict:
    with BackedUp(heap="256m") as cluster:

        def launch(*servers: int) -> None:
            for server in servers:
                cluster.launch(server, SEEDS, "--machine", f"m{server}", site="aaabbb"[server])

        def shards() -> dict[int, list[str]]:
            return {shard["id"]: shard["copies"] for shard in cluster.status().get("shards", [])}

        def restore(name: str) -> None:
            cluster.stop_all()
            cluster.put_back_catalog(name, ALL)
            launch(*ALL)
            require(until(lambda: len(shards()) >= 6, 60), "the servers got no shards")
            say(f"with the {name} catalog, healthy:", cluster.becomes_healthy(6, 8), shards())

        launch(*SEEDS)
        require(cluster.becomes_healthy(3), cluster.waits())
        time.sleep(1)
        cluster.back_up("earlier")
        cluster.servers += cluster.servers
        for server in 5, 4, 3:
            launch(server)
            require(until(lambda: len(shards()) == 9 - server, 30), "it did not join")
        require(cluster.becomes_healthy(6), cluster.waits())
        cluster.stop_all()
        cluster.back_up("later")
        restore("later" if OPTIONS.control else "earlier")
        restore("later")
        say({s.id: sorted(path.name[6:] for path in s.data.glob("groups/shard-*")) for s in cluster.servers})
        for name in "yard", "quay", "gate":
            result = cluster.try_deploy(name, QUEUE, rules=RULES)
            if result.code != 0 or not cluster.put(f"{name}/in", "w", 1, 1, timeoutMs=5000).ok:
                say(cluster.states(), shards(), cluster.waits()[-1:])
                return False, f"deploying {name} exits {result.code}: {result.last_line}"
        return True, "the queues were deployed, and took a put"


run(case)
