#!/usr/bin/env python3
"""A catalog from before a replacement of servers, put back with the views, deletes no copy of an intact shard.

A cluster of three grows to six, and a queue is moved to the new s4. The operator then puts back the catalog from
before, with every `catalog.json.gz`. docs/operations.md says that the shards keep what it has forgotten
"until a later catalog is put back". So a later one is put back, and the 10 items must be there. `--way drain` has six
servers from the start, and drains those of the queue's shard after the backup. `--control` takes the backup after all
that. With `--health` the cluster must also become healthy with the later catalog, if need be by `recover --all`.
With `--home s6` the queue is on the first shard that the earlier catalog has forgotten, and the operator runs
`recover` if `status` asks for that.
"""

import time

from harness.backups import SEEDS, BackedUp
from harness.cluster import QUEUE, Verdict, options, require, run, say, until

OPTIONS = options(way=("grow", "drain"), home=("s4", "s6"), health=False, control=False)
ITEMS = list(range(1, 11))
ALL = range(6)


def case() -> Verdict:
    with BackedUp(heap="256m") as cluster:

        def launch(servers: range) -> None:
            for server in servers:
                cluster.launch(server, SEEDS, "--machine", f"m{server}", "--expect", len(servers))

        def holders() -> list[str]:
            return [server.id for server in cluster.servers if (server.data / f"groups/shard-{shard}").exists()]

        def restore(name: str) -> bool:
            cluster.put_back_catalog(name, ALL)
            launch(ALL)
            healthy = cluster.becomes_healthy(6, 18)
            say(f"with the {name} catalog, healthy:", healthy, cluster.waits())
            say(f"shard {shard} has files on", holders())
            return bool(healthy)

        first = range(3 if OPTIONS.way == "grow" else 6)
        launch(first)
        require(cluster.becomes_healthy(len(first)), cluster.waits())
        cluster.deploy("q", QUEUE)
        if OPTIONS.way == "drain":
            cluster.call("move", {"connector": "q", "to": "s4"}).check()
        time.sleep(1)
        cluster.back_up("earlier")
        if OPTIONS.way == "grow":
            for server in 5, 4, 3:
                # The list is by number, so those that start later need a place in it.
                cluster.servers += cluster.servers[:1] * (len(ALL) - len(cluster.servers))
                launch(range(server, server + 1))
                require(until(lambda: len(cluster.status()["servers"]) == 9 - server, 30), "it did not join")
            require(cluster.becomes_healthy(6), cluster.waits())
            cluster.call("move", {"connector": "q", "to": OPTIONS.home}).check()
        else:
            for name in cluster.fragment("q")["copies"]:
                cluster.call("drain", {"server": name}).check()
        require(cluster.becomes_healthy(6), cluster.waits())
        shard = cluster.fragment("q")["shard"]
        for item in ITEMS:
            cluster.put("q/in", "w", item, item).check()
        cluster.stop_all()
        say(f"shard {shard} has files on", holders())
        cluster.back_up("later")

        restore("later" if OPTIONS.control else "earlier")
        cluster.stop_all()
        if not restore("later") and OPTIONS.health:
            say("recover:", cluster.call("recover", {"all": True, "confirm": True}))
            if not cluster.becomes_healthy(6, 18):
                return False, "the cluster is not healthy with the later catalog"
        if OPTIONS.home == "s6" and any(f"shard {shard}:" in wait and "`recover`" in wait for wait in cluster.waits()):
            say("recover:", cluster.call("recover", {"shard": shard, "server": "s1", "confirm": True}))
        got = cluster.drain("q/out", patience=5)[0]
        return got == ITEMS, f"{len(got)} of {len(ITEMS)} items are left on a shard that was never touched"


run(case)
