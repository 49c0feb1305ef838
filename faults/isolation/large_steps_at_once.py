#!/usr/bin/env python3
"""Steps as large as docs/limits.md allows complete, and kill no server though every shard takes them at once.

Each of three shards has two connectors, in which `--fan` transformers make 1 MB each of one put. With 1 GB heaps that
may be 64 MiB in all. Writers put until the buffers behind are held back, and then all servers crash and restart.
"""

from functools import partial

from harness.cluster import Cluster, Verdict, background, options, run, say


def fill(c: Cluster, name: str) -> list[str]:
    return [c.put(f"{name}/in", "crane", seq, "x" * 1_000_000, timeoutMs=12_000).outcome for seq in range(1, 4)]


def case() -> Verdict:
    args = options(fan=64, heap="1g")
    each = """transformer<"value + '" + i + "'">(in, x[i]) fifo<10>(x[i], out[i])"""
    with Cluster(heap=args.heap) as c:
        c.cli("balancer", "off").check()
        names = [f"fan{number}" for number in range(6)]
        for number, name in enumerate(names):
            c.deploy(name, f"(in, out[1..{args.fan}]) {{ for i = 1..{args.fan} {{ {each} }} }}", c.site_of(number % 3))
        outcomes = [future.result() for future in [background(partial(fill, c, name)) for name in names]]
        say(outcomes)
        completed = [name for name, each_put in zip(names, outcomes) if each_put[0] == "completed"]
        taken = 0
        if not c.dead():
            say("heaps in MiB:", c.heaps_mib())
            c.kill_everything()
            c.up()
            c.healthy()  # Drops the connection from before the restart.
            taken = sum(c.take(f"{name}/out[1]", "reader", 1, timeoutMs=15_000).ok for name in completed)
        c.explain_deaths()
        right = not c.dead() and taken == len(completed) >= 3
        return right, f"{c.dead()} servers died; {len(completed)} connectors took a step, and {taken} gave its item"


run(case)
