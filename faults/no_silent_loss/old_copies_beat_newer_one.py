#!/usr/bin/env python3
"""Where another copy of a shard is newer than a backup, that one wins (docs/operations.md).

Three servers are backed up. Three more join, and take over some copies. The first three then lose their disks, and
their whole folders are put back, while the others run on. Each queue that has a copy on those must have its 10 items,
if need be after the `recover` that `status` asks for. `--control` takes the backup after the three have joined. With
`--late`, all lose power, and the later servers start last.
"""

import signal
import time

from harness.backups import SEEDS, BackedUp
from harness.cluster import Verdict, options, require, run, say, until

OPTIONS = options(control=False, late=False)
ITEMS = list(range(1, 11))
LATER = [3, 4, 5]


def case() -> Verdict:
    with BackedUp(heap="256m") as cluster:

        def launch(servers: list[int]) -> None:
            for server in servers:
                cluster.launch(server, SEEDS, "--machine", f"m{server}", "--expect", 3)

        launch(SEEDS)
        require(cluster.becomes_healthy(3), cluster.waits())
        cluster.call("balancer", {"on": False}).check()
        queues = [cluster.queue_on(server) for server in SEEDS]
        cluster.back_up("backup")
        launch(LATER)
        require(cluster.becomes_healthy(6), cluster.waits())
        time.sleep(3)
        require(cluster.becomes_healthy(6), cluster.waits())
        if OPTIONS.control:
            cluster.back_up("backup")
        copies = {queue: cluster.fragment(queue)["copies"] for queue in queues}
        queues = [queue for queue in queues if set(copies[queue]) - {"s1", "s2", "s3"}]
        require(queues, "no copy has moved")
        say("copies:", copies)
        for queue in queues:
            for item in ITEMS:
                cluster.put(f"{queue}/in", "w", item, item).check()
        if OPTIONS.late:
            cluster.stop_all(signal.SIGKILL)
        for server in SEEDS:
            if cluster.alive(server):
                cluster.stop(server, "kill")
        for server in SEEDS:
            cluster.put_back("backup", server)
        launch(SEEDS)
        if OPTIONS.late:
            until(lambda: cluster.ready(0), 10)
            launch(LATER)
        if not cluster.becomes_healthy(6, 20):
            say(cluster.waits())
            for shard in cluster.status()["shards"]:
                if "`recover`" in (shard.get("waitingFor") or ""):
                    server = max(shard["copies"])
                    say(cluster.call("recover", {"shard": shard["id"], "server": server, "confirm": True}))
            say("healthy:", cluster.becomes_healthy(6, 15), cluster.waits())
        got = {queue: cluster.drain(f"{queue}/out", patience=5)[0] for queue in queues}
        count = sum(map(len, got.values()))
        return all(items == ITEMS for items in got.values()), f"{count} of {10 * len(got)} items are left"


run(case)
