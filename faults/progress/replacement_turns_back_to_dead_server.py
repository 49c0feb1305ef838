#!/usr/bin/env python3
"""If the only spare server is away for a while as it replaces a dead one, the replacement goes on when it returns.

Four servers keep three copies. A queue has been moved with its backlog, so a new copy joins by the log and then
fetches the chunks. One server dies for good. The spare crashes while it fetches, and returns after
`--replace-after`.
With --control it returns before that."""

import time

from harness.backlogs import QUEUE, fill
from harness.cluster import Json, Verdict, options, require, require_in_time, run, say, until
from harness.servers_by_hand import ByHand


def case() -> Verdict:
    control = options(control=False).control
    with ByHand(heap="384m") as c:

        def launch(server: int) -> None:
            c.launch(server, [0, 1, 2], "--expect", 4, "--replace-after", "12s")

        def shard() -> Json:
            return next((row for row in c.status().get("shards", []) if row["id"] == number), {})

        def chunks(server: int) -> int:
            return len(list(c.servers[server].data.glob("groups/*/data/chunks/*")))

        for server in range(4):
            launch(server)
        require(c.becomes_healthy(4), "the cluster did not start")
        c.deploy("q", QUEUE)
        c.cli("move", "q", "--to", "s2").check()
        fill(c, "q/in", range(3000), 100_000)
        c.cli("move", "q", "--to", "s1").check()
        number = c.fragment("q")["shard"]
        spare = next(index for index, server in enumerate(c.servers) if server.id not in shard()["copies"])
        victim = next(index for index in (2, 1) if index != spare)
        dead = c.servers[victim].id
        require(until(lambda: not chunks(spare), 60), "the spare keeps the old chunks")
        c.stop(victim, "kill")
        require(until(lambda: chunks(spare) > 25, 60, 0.02), "the spare fetches nothing")
        c.stop(spare, "kill")
        require_in_time(dead in shard()["copies"], "the spare had fetched all")
        time.sleep(0 if control else 18)
        launch(spare)
        replaced = until(
            lambda: dead not in (row := shard()).get("copies", [dead]) and not row.get("waitingFor"), 45, 1
        )
        say(c.cli("status").text, c.call("recover", {"all": True}).body, sep="\n")  # It only asks.
        return replaced, f"the dead server was replaced within 45 s of the spare's return: {replaced}"


if __name__ == "__main__":
    run(case)
