#!/usr/bin/env python3
"""A shard in a site that is cut off runs while two copies do, also if one has caught up from an old disk.

The site of a `durability: site` queue is cut off, and with it from the catalog. One follower is put back from a backup,
and catches up. The leader is killed, and the other two go on. Then the second follower stands still for 8 s. Once it
has woken, the queue must serve again. With `--control` the follower restarts with its own folder.
"""

import signal
import time

from harness.backups import copy
from harness.cluster import QUEUE, Verdict, now, options, require, run, say, until
from harness.sites import Sites

COPIES = 0, 3, 6


def case() -> Verdict:
    args = options(control=False)
    with Sites(size=7, heap="256m") as cluster:
        cluster.deploy("yard", QUEUE, '[{nodes: "*", site: a, durability: site}]')
        cluster.await_health()
        home = cluster.leader("yard")
        restored, other = (each for each in COPIES if each != home)

        def serves(seq: int, seconds: float) -> bool:
            return until(lambda: cluster.put("yard/in", "crane", seq, seq, other, timeoutMs=2000).ok, seconds, 0.02)

        def wake(server: int) -> None:
            cluster._signal(server, signal.SIGCONT)

        cluster.fail("pause", restored)
        time.sleep(0.05)
        copy(cluster.servers[restored].data, cluster.root / "backup")
        wake(restored)
        require(serves(1, 20), "the queue did not serve")
        cluster.partition("a", "b,c")
        cluster.stop(restored)
        if not args.control:
            copy(cluster.root / "backup", cluster.servers[restored].data)
        cluster.start_up()
        require(until(lambda: cluster.metric("heap_used_bytes", restored), 30), "it did not start")
        cluster.reload()
        time.sleep(6)
        cluster.stop(home, "kill")
        require(serves(2, 20), "the restored copy had not caught up")
        cluster.fail("pause", other)
        time.sleep(8)
        wake(other)
        woke = now()
        if serves(3, 20):
            return True, f"the queue served {now() - woke:.1f} s after its second copy woke"
        say([shard.get("waitingFor") for shard in cluster.call("status", {}, other).body["shards"] if shard["id"] == 8])
        cluster.heal()
        say("after the cut has healed, it serves:", serves(3, 15))
    return False, "two copies that are up to date and reach each other served nothing for 20 s"


run(case)
