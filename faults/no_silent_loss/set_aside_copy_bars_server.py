#!/usr/bin/env python3
"""A server that was away while the catalog was put back takes copies again when it returns (operations.md).

The catalog of three servers is backed up, and s4 joins. All copies of the catalog are lost, and the backup is put back
in the way that costs "no items": the views stay. s4 starts only after its copies were made again elsewhere. Its shard
must move back to it, and when s1 then dies, s1's copies must be made again. `--control` takes the backup after s4 has
joined.
"""

import re

from harness.backups import CATALOG, SEEDS, BackedUp
from harness.cluster import QUEUE, Verdict, options, require, run, say, until

OPTIONS = options(control=False, patience=20)


def case() -> Verdict:
    with BackedUp(heap="256m") as cluster:

        def launch(*servers: int) -> None:
            for server in servers:
                cluster.launch(server, SEEDS, "--machine", f"m{server}", "--replace-after", "4s")

        def held_by(name: str) -> list[int]:
            return [shard["id"] for shard in cluster.status(1).get("shards", []) if name in shard["copies"]]

        launch(*SEEDS)
        require(cluster.becomes_healthy(3), cluster.waits())
        cluster.deploy("q", QUEUE)
        cluster.back_up("backup")
        launch(3)
        require(until(lambda: held_by("s4"), 30) and cluster.becomes_healthy(4), cluster.waits())
        own = held_by("s4")
        if OPTIONS.control:
            cluster.back_up("backup")
        cluster.stop_all()
        cluster.lose(CATALOG)
        cluster.put_back("backup", 0, CATALOG)
        launch(*SEEDS)
        require(until(lambda: cluster.recover_stopped(away=1), 40), cluster.waits())
        require(cluster.becomes_healthy(4, 40) and not held_by("s4"), cluster.waits())
        launch(3)
        back = until(lambda: set(own) <= set(held_by("s4")), OPTIONS.patience)
        say(f"s4 had shards {own}, and has {held_by('s4')}; status waits for {cluster.waits(1)}")
        say(*re.findall(r"Keeping the copy.*", cluster.servers[3].log.read_text()))
        cluster.stop(0, "kill")
        remade = until(lambda: cluster.status(1).get("shards") and not held_by("s1"), OPTIONS.patience)
        say("status waits for", cluster.waits(1))
        return back and remade, f"s4's shard moved back: {back}; s1's copies were made again: {remade}"


run(case)
