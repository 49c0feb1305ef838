#!/usr/bin/env python3
"""After an old catalog is put back, an intact shard runs again, if need be with `recover`.

Four servers run a queue, and are backed up. One that has a copy of the queue's shard dies, and its copies are made
again elsewhere. The queue then gets 10 items. The catalog is put back with every `catalog.json.gz`, and all servers are
started. No shard's folder was touched, and the queue has not changed since the backup. The operator runs
`recover`. docs/operations.md: "Where another copy of a shard is newer, that one wins", and with `recover`,
"If two copies
survive with their disks, both are kept and nothing is lost". `--control` erases the dead server's copy first.
"""

import shutil
import time

from harness.backups import SEEDS, BackedUp
from harness.cluster import QUEUE, Verdict, options, require, run, say, until

OPTIONS = options(control=False)
ITEMS = list(range(1, 11))
ALL = range(4)


def case() -> Verdict:
    with BackedUp(heap="256m") as cluster:

        def launch(patience: str) -> None:
            for server in ALL:
                cluster.launch(server, SEEDS, "--machine", f"m{server}", "--expect", 4, "--replace-after", patience)

        def waits() -> str:
            return "".join(wait for wait in cluster.waits(1) if wait.startswith(f"shard {shard}:"))

        launch("4s")
        require(cluster.becomes_healthy(4), cluster.waits())
        cluster.deploy("q", QUEUE, cluster.site_of(1))
        shard, copies = cluster.fragment("q")["shard"], cluster.fragment("q")["copies"]
        dead = cluster.index("s1" if "s1" in copies else "s4")
        time.sleep(1)
        cluster.back_up("backup")
        cluster.stop(dead, "kill")
        require(cluster.becomes_healthy(4, via=1), cluster.waits(1))
        for item in ITEMS:
            cluster.put("q/in", "w", item, item, via=1).check()
        cluster.stop_all()
        cluster.put_back_catalog("backup", ALL)
        if OPTIONS.control:
            shutil.rmtree(cluster.servers[dead].data / f"groups/shard-{shard}")
        launch("60s")
        until(lambda: "`recover`" in waits(), 15)
        time.sleep(3)
        say(waits())
        say("recover:", cluster.cli("recover", "--shard", shard, "--from", "s2", "--yes").text)
        time.sleep(3)
        got = cluster.drain("q/out", via=1, patience=10)[0]
        return got == ITEMS, f"{len(got)} of {len(ITEMS)} items can be taken from a shard that was never touched"


run(case)
