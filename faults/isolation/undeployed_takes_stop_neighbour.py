#!/usr/bin/env python3
"""After `undeploy --force`, a connector's kept takes hold back no other connector of its shard.

48 readers each take 900 KB and never say `done`, which uses up their shard's memory. Their connectors are undeployed,
and a neighbour's item must then be taken. The takes' repeats must still get their items. With `--control` the
items have 9 KB. `--rounds` does it all again under new names, and `--restart` then restarts the servers.
"""

from itertools import product

from harness.cluster import Cluster, Verdict, options, run, say


def hoard(c: Cluster, names: list[str], item: str) -> list[str]:
    """Returns the ports that keep a take."""
    kept = []
    c.deploy(names[0], "(in[1..4], out[1..4]) { for i = 1..4 sync(in[i], out[i]) }", c.site_of(0))
    connector = c.call("describe", {"connector": names[0]}).check().body["connector"]
    placement = [{"nodes": "*", "site": c.servers[0].site}]
    for name in names[1:]:
        c.call("deploy", {"name": name, "connector": connector, "placement": placement}).check()
    for name, number in product(names, range(1, 5)):
        take = c.ask(0, f"{name}/out[{number}]", 1, 3)
        c.put(f"{name}/in[{number}]", "crane", 1, item, timeoutMs=3000)
        if not take.result().ok:
            break
        kept.append(f"{name}/out[{number}]")
    for name in names:
        c.call("undeploy", {"name": name, "force": True}).check()
    return kept


def case() -> Verdict:
    args = options(control=False, rounds=1, restart=False)
    item = "x" * (9000 if args.control else 900_000)
    with Cluster(heap="256m") as c:
        c.cli("balancer", "off").check()
        queue = c.queue_on(0)
        c.put(f"{queue}/in", "neighbour", 1, "precious").check()
        kept = []
        for turn in range(args.rounds):
            kept += hoard(c, [f"hoard{turn}x{number}" for number in range(12)], item)
        if args.restart:
            c.down().check()
            c.up().check()
            c.healthy()  # Drops the connection from before the restart.
        taken = c.take(f"{queue}/out", "reader", 1, timeoutMs=5000)
        lost = sum(c.ask(0, port, 1, 3).result().value != item for port in kept)
        say(f"{c.dead()} dead; heaps in MiB: {c.heaps_mib()}")
        right = taken.ok and not lost and not c.dead()
        return right, f"the neighbour's take is {taken.outcome}, and {lost} of {len(kept)} kept takes are lost"


run(case)
