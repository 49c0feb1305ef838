#!/usr/bin/env python3
"""`recover --all` restarts the shards that are lost, and names the connectors that may have lost something.

A queue with three items runs at site b alone, and that site is lost. The server that carries out `recover` is killed
while it does, and the operator runs it again. The run that exits with 0 must name the queue, and the queue must work
again. With --control no server is killed.
"""

from harness.cluster import QUEUE, Verdict, finish, options, require, run, say, until
from harness.servers_by_hand import ByHand

SEEDS = [0, 1, 2]


def case() -> Verdict:
    args = options(control=False)
    with ByHand(heap="256m") as c:

        def launch(server: int) -> None:
            c.launch(server, SEEDS, "--machine", f"m{server}", site="acdbbb"[server])

        for server in range(6):
            launch(server)
        require(c.becomes_healthy(6), c.waits())
        c.deploy("orders", QUEUE, '[{nodes: "*", site: b, durability: site}]')
        for item in 1, 2, 3:
            c.put("orders/in", "writer", item, item).check()
        require(c.becomes_healthy(6), c.waits())
        shard = c.fragment("orders")["shard"]
        require(sorted(c.fragment("orders")["copies"]) == ["s4", "s5", "s6"], c.fragment("orders"))
        for server in 3, 4, 5:
            c.stop(server, "kill")
        command = c.start("recover", "--all", "--yes")
        if not args.control:
            require(until(lambda: c.fragment("orders")["server"], 40, 0.005), "the shard did not start")
            agent = next(at for at in SEEDS if f"Recovering shard {shard} " in c.servers[at].log.read_text())
            c.stop(agent, "kill")
            launch(agent)
        result = finish(command, 120)
        say(result.code, result.text)
        if result.code != 0:
            say("again:", result := c.cli("recover", "--all", "--yes"))
        works = until(lambda: c.put("orders/in", "later", 1, 4, timeoutMs=2000).ok, 25)
        say(c.drain("orders/out", patience=3), c.waits())
        named = "orders" in result.text
        return named and works, f"exit code {result.code}; it named the queue: {named}; the queue works: {works}"


if __name__ == "__main__":
    run(case)
