#!/usr/bin/env python3
"""A backlog that outgrows the heaps goes to a shard on three other servers, by a move or by a change. As soon as the
command has returned, the old shard's servers are killed. The backlog drains whole and in order.

With `--kills`, all servers are also killed so often on the way. With `--way split`, the backlog is in the writing
half of a split buffer when the change begins."""

import random
import time

from harness.cluster import Cluster, Result, Verdict, background, now, options, require, run, until
from harness.long_queue import LongQueue

LONGER = "(in, out) { fifo<2000000>(in, out) }"


def case() -> Verdict:
    args = options(way=("move", "change", "split"), kills=0, megabytes=300, seed=1)
    size = 6 if args.way == "move" else 9
    with Cluster(size=size, heap="256m") as c:
        c.cli("balancer", "off").check()
        queue = LongQueue(c)
        old = set(c.fragment(queue.name)["copies"])
        site = {server.id: server.site for server in c.servers}
        shards = c.call("status").check().body["shards"]
        target = next(
            shard["leader"]
            for shard in shards
            if old.isdisjoint(shard["copies"])
            and (site[shard["leader"]] == c.servers[0].site) == (args.way == "move")
        )
        if args.way != "move":
            # A new part goes to the emptiest shard of its site.
            for other in (server for server in site if site[server] == site[target] and server != target):
                c.deploy(other, "(in[1..9], out[1..9]) { for i = 1..9 { fifo1(in[i], out[i]) } }")
                c.cli("move", other, "--to", other).check()
        if args.way == "split":
            rules = f"[{{nodes: in, site: {c.servers[0].site}}}, {{nodes: out, site: {site[target]}}}]"
            c.try_deploy(queue.name, LONGER, "--yes", rules=rules).check()
            for server in c.servers[0].id, target:
                c.cli("move", queue.name, "--to", server).check()
            queue.fill(10)
            for server in c.fragment(queue.name, "out")["copies"]:
                c.stop(c.index(server), "kill")
        queue.fill(args.megabytes)
        c.up().check()

        def travel() -> Result:
            if args.way == "move":
                return c.cli("move", queue.name, "--to", target)
            return c.try_deploy(queue.name, LONGER, "--yes", rules=c.site_of(c.index(target)))

        chance = random.Random(args.seed)
        for _ in range(args.kills):
            command = background(travel)
            time.sleep(chance.uniform(0.8, 3))
            for index in range(size):
                c.fail("kill", index)
            require(until(lambda: c.dead() == size, 10), "a server outlived its kill")
            c.up().check()
            command.result()
        began = now()
        travel().check()
        # This waits for a copy that has outlasted the command.
        require(until(lambda: c.cli("move", queue.name, "--release").code == 0, 600), "the copy did not end")
        took = now() - began
        c.await_health()
        require(not old & set(c.fragment(queue.name)["copies"]), (old, c.fragment(queue.name)))
        require(queue.drain(1), "the first item is missing")
        for server in old:
            c.stop(c.index(server), "kill")
        return queue.drain(), f"{queue.figure()}; the {args.way} took {took:.1f} s"


if __name__ == "__main__":
    run(case)
