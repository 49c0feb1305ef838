#!/usr/bin/env python3
"""After `undeploy --force`, a connector's kept takes hold back no other connector of its shard.

48 readers each take 900 KB and never say `done`, which uses up their shard's memory. Their connectors are undeployed,
and a neighbour's item must then be taken. With `--control` the items have 9 KB.
"""

from itertools import product

from cluster import Cluster, Verdict, options, run


def case() -> Verdict:
    args = options(control=False)
    with Cluster(heap="256m") as c:
        c.cli("balancer", "off").check()
        queue = c.queue_on(0)
        c.put(f"{queue}/in", "neighbour", 1, "precious").check()
        names = [f"hoard{number}" for number in range(12)]
        for name in names:
            c.deploy(name, "(in[1..4], out[1..4]) { for i = 1..4 sync(in[i], out[i]) }", c.site_of(0))
        for name, number in product(names, range(1, 5)):
            take = c.ask(0, f"{name}/out[{number}]", 1, 3)
            c.put(f"{name}/in[{number}]", "crane", 1, "x" * (9000 if args.control else 900_000), timeoutMs=3000)
            if not take.result().ok:
                break
        for name in names:
            c.call("undeploy", {"name": name, "force": True}).check()
        taken = c.take(f"{queue}/out", "reader", 1, timeoutMs=5000)
        return taken.ok, f"the neighbour's take is {taken.outcome}"


run(case)
