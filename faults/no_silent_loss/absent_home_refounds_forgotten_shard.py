#!/usr/bin/env python3
"""A shard that an earlier catalog has forgotten keeps its items, also if one of its servers is away for a while.

A cluster of five grows to six, and a queue with 10 items runs on the new s6. The catalog from before is put back, with
every `catalog.json.gz`, and all six servers start. Then s6 alone is down for longer than `--replace-after`, and
returns. Its servers must keep what was forgotten until a later catalog is put back.
So the later one is put back, and the operator runs `recover` if `status` asks for it. The 10 items must be there.
With `--control` s6 stays up.
"""

import time

from harness.backups import SEEDS, BackedUp
from harness.cluster import QUEUE, Verdict, options, require, run, say, until

OPTIONS = options(control=False)
ITEMS = list(range(1, 11))
ALL = range(6)
HOME = 5


def case() -> Verdict:
    with BackedUp(heap="256m") as cluster:

        def launch(*servers: int) -> None:
            for server in servers:
                cluster.launch(server, SEEDS, "--machine", f"m{server}", "--expect", 5, "--replace-after", "10s")

        def restore(name: str) -> None:
            cluster.stop_all()
            cluster.put_back_catalog(name, ALL)
            launch(*ALL)

        def copies() -> list[str]:
            return next((row["copies"] for row in cluster.status().get("shards", []) if row["id"] == shard), [])

        def show(when: str) -> None:
            files = [
                f"{server.id}/{path.name}"
                for server in cluster.servers
                for path in server.data.glob(f"groups/shard-{shard}*")
            ]
            say(f"{when}: shard {shard} is on", copies(), "with files", files, cluster.waits())

        launch(*range(5))
        require(cluster.becomes_healthy(5), cluster.waits())
        cluster.deploy("q", QUEUE)
        time.sleep(1)
        cluster.back_up("earlier")
        launch(HOME)
        require(cluster.becomes_healthy(6), cluster.waits())
        cluster.call("move", {"connector": "q", "to": "s6"}).check()
        require(cluster.becomes_healthy(6), cluster.waits())
        shard = cluster.fragment("q")["shard"]
        for item in ITEMS:
            cluster.put("q/in", "w", item, item).check()
        show("at first")
        cluster.stop_all()
        cluster.back_up("later")

        restore("earlier")
        require(until(lambda: len(cluster.status().get("servers", [])) == 6, 60), "s6 did not join")
        until(copies, 10)
        time.sleep(2)
        show("earlier catalog")
        if not OPTIONS.control:
            cluster.stop(HOME)
            time.sleep(14)
            show("s6 is down")
            launch(HOME)
        until(lambda: cluster.ready(HOME) and "s6" in copies() and cluster.healthy(), 15)
        show("s6 is up")

        restore("later")
        cluster.becomes_healthy(6, 18)
        show("later catalog")
        if any(f"shard {shard}:" in wait and "`recover`" in wait for wait in cluster.waits()):
            say("recover:", cluster.call("recover", {"shard": shard, "server": "s1", "confirm": True}))
        got = cluster.drain("q/out", patience=8)[0]
        show("at last")
        for server in cluster.servers:
            for line in server.log.read_text().splitlines():
                if f"shard {shard}" in line and any(word in line for word in ("Deleting", "alone", "afresh")):
                    say(server.id, line)
        return got == ITEMS, f"{len(got)} of {len(ITEMS)} acknowledged items are left"


run(case)
