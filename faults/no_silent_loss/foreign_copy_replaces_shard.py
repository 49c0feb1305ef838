#!/usr/bin/env python3
"""One copy's folder from another cluster costs no acknowledged item, while the other two copies are intact.

Two clusters have the same server ids, as production and staging may. The first is stopped, and by mistake one of its
servers gets `groups/shard-N` from a backup of the second. `--control` leaves that folder empty instead.
"""

import shutil

from harness.backups import SEEDS, BackedUp
from harness.cluster import QUEUE, Verdict, options, require, run, say

OPTIONS = options(control=False)


def case() -> Verdict:
    with BackedUp(heap="256m") as c:

        def found(items: list[str]) -> str:
            c.launch_apart(SEEDS)
            require(c.becomes_healthy(3), c.waits())
            c.deploy("q", QUEUE, c.site_of(0))
            for seq, item in enumerate(items, 1):
                c.put("q/in", "writer", seq, item).check()
            folder = f"groups/shard-{c.fragment('q')['shard']}"
            c.stop_all()
            return folder

        items = ["real-1", "real-2", "real-3"]
        folder = found(items)
        for server in c.servers:
            server.data.rename(c.root / server.id)
        require(found(["staging"]) == folder, "the queues are on different shards")
        c.back_up("staging")
        for server in c.servers:
            shutil.rmtree(server.data)
            (c.root / server.id).rename(server.data)
        c.put_back("nothing" if OPTIONS.control else "staging", 1, folder)
        c.launch_apart(SEEDS)
        say("healthy:", c.becomes_healthy(3, 30), c.waits())
        taken = c.drain("q/out", patience=10)[0]
        aside = [server.id for server in c.servers if (server.data / f"{folder}.set-aside-1").exists()]
        kept = aside == ([] if OPTIONS.control else [c.servers[1].id])
        return taken == items and kept, f"{items} were acknowledged, and {taken} taken; set aside on {aside}"


run(case)
