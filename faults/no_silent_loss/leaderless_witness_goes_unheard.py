#!/usr/bin/env python3
"""A shard stops if any reachable server knows of a later state (promise 7), even one whose own shard has no leader.

A buffer's ends are on two shards. All servers are killed, and the writing end's copies are rolled back block by block.
Of the reading end's copies only one comes back. No put may get an outcome.

With `--way failover` nothing is rolled back, and two come back. The writing end's leader is killed while it waits for
its neighbour, and its successor must wait too."""

import signal
import time

from harness.backups import LATER, SEEDS, BackedUp
from harness.cluster import QUEUE, Json, Verdict, options, require, run, until
from harness.sites import Client, pins


def case() -> Verdict:
    failover = options(way=("rollback", "failover")).way == "failover"
    with BackedUp(heap="256m") as c:
        c.grow_to_six(c.launch_at_own_site)
        c.deploy("q", QUEUE, pins(a="in", d="out"))
        writing = c.fragment("q", "in")
        holders = [c.index(server) for server in writing["copies"]]
        witnesses = [server for server in holders if server in LATER]
        require(len(witnesses) == 1, writing)

        def shard() -> Json:
            shards = c.call("status", {}, witnesses[0], 5).body.get("shards", [])
            return next((dict(each) for each in shards if each["id"] == writing["shard"]), {})

        def waits_for(words: str) -> bool:
            return words in str(shard().get("waitingFor"))

        c.back_up("backup")
        writer, reader = Client(c, "q/in", "writer", 0), Client(c, "q/out", "reader", 0)
        for item in range(3):
            writer.put(item, 10).check()
            reader.take(10).check()
            time.sleep(1)
        c.stop_all(signal.SIGKILL)
        for server in [] if failover else holders:
            c.put_back("backup", server, f"groups/shard-{writing['shard']}")
            c.reseal(server)
        if failover:
            witnesses.append(next(server for server in LATER if server not in holders))
        for server in SEEDS + witnesses:
            c.launch_at_own_site(server)

        if failover:
            require(until(lambda: waits_for("its neighbours"), 90, 0.05), shard())
            leading = f"Leading shard-{writing['shard']} in term "
            c.stop(max(holders, key=lambda server: last_term(c, server, leading)), "kill")
        via = next(server for server in SEEDS if server not in holders)
        outcomes = set()

        def has_stopped() -> bool:
            outcomes.add(c.put("q/in", "late", 1, "late", via, timeoutMs=0).outcome)
            return waits_for("a neighbouring shard knows")

        stopped = until(has_stopped, 7 if failover else 60, 0.01)
        served = bool(outcomes & {"completed", "refused"})
    return stopped != failover and not served, f"the shard stopped: {stopped}; it served: {served}"


def last_term(c: BackedUp, server: int, words: str) -> int:
    _, found, rest = c.servers[server].log.read_text().rpartition(words)
    return int(rest.split(",")[0]) if found else 0


if __name__ == "__main__":
    run(case)
