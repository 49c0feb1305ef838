#!/usr/bin/env python3
"""A shard stops if any reachable server knows of a later state, whatever else that server's shard runs.

A buffer's ends are on two shards. The reading end's shard also runs a `join` of another connector, which has completed
one group. All servers are killed, and the writing end's copies are rolled back block by block. Of the reading end's
copies only one comes back. The writing end's shard must stop, and a put that has completed must not fire again.
`--control` gives the `join` no items.
"""

import signal
import time

from harness.backups import LATER, SEEDS, BackedUp
from harness.cluster import QUEUE, Verdict, options, require, run, until
from harness.sites import pins

JOIN = '(in[1..2], out, late) { join<"value.id", "1h", 100>(in[1..2], out, late) }'


def case() -> Verdict:
    control = options(control=False).control
    with BackedUp(heap="256m") as c:
        c.environment = {"TIDELOCK_JAVA_OPTS": "-XX:TieredStopAtLevel=1"}
        c.grow_to_six(c.launch_at_own_site)
        c.deploy("q", QUEUE, pins(a="in", d="out"))
        c.deploy("pairs", JOIN, '[{nodes: "*", site: d}]')
        require(c.fragment("pairs")["shard"] == c.fragment("q", "out")["shard"], "the join is on another shard")
        writing = c.fragment("q", "in")
        holders = [c.index(server) for server in writing["copies"]]
        witnesses = [server for server in holders if server in LATER]
        require(len(witnesses) == 1, writing)

        def waits_for(words: str) -> bool:
            shards = c.call("status", {}, witnesses[0], 5).body.get("shards", [])
            return any(each["id"] == writing["shard"] and words in str(each.get("waitingFor")) for each in shards)

        c.back_up("backup")
        for side in () if control else (1, 2):
            c.put(f"pairs/in[{side}]", "writer", 1, {"id": 1, "text": "x" * 200}).check()
        steps = []
        for seq in 1, 2, 3:
            steps.append(c.put("q/in", "writer", seq, seq).check().body["step"])
            c.take("q/out", "reader", seq).check()
            time.sleep(1)
        c.stop_all(signal.SIGKILL)
        for server in holders:
            c.put_back("backup", server, f"groups/shard-{writing['shard']}")
            c.reseal(server)
        c._restored.clear()  # No operator runs `recover`.
        for server in SEEDS + witnesses:
            c.launch_at_own_site(server)

        via = next(server for server in SEEDS if server not in holders)
        statuses = set()

        def is_decided() -> bool:
            statuses.add(c.put("q/in", "writer", 1, "another value", via, timeoutMs=1000).status)
            return waits_for("`recover`") or bool(statuses & {200, 409})

        require(until(is_decided, 70, 0.05), f"the shard neither stopped nor served: {c.waits()}")
        stopped = until(lambda: waits_for("`recover`"), 15)
    served = sorted(statuses & {200, 409})
    return stopped and not served, f"the shard stopped: {stopped}; second outcomes of a completed put: {served}"


run(case)
