#!/usr/bin/env python3
"""A flood at a `lossy` of a connector that spans shards does not stall another connector's steps across that shard.

Each of `--clients` streams sends 65,536 takes with a timeout of 0 to the `lossy`'s port.
"""

import time
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context

from cancel_flood_stalls_neighbour import flood
from harness.cluster import Cluster, Verdict, background, now, options, run, say
from harness.sites import Client, pins


def case() -> Verdict:
    args = options(clients=120, seconds=15)
    with Cluster(heap="1g") as c, ProcessPoolExecutor(1, get_context("spawn")) as apart:
        c.await_health()
        c.call("balancer", {"on": False}).check()
        c.deploy("idle", "(in, out) { lossy(in, out) }", pins(a="out", b="in"))
        c.deploy("across", "(in, out) { sync(in, out) }", pins(a="out", b="in"))
        home = c.leader("idle", "out")
        writer, reader = Client(c, "across/in", "w", c.leader("across", "in")), Client(c, "across/out", "r", home)

        def step() -> float:
            began, take = now(), background(lambda: reader.take(60))
            writer.put(0, 60).check()
            take.result().check()
            return now() - began

        step()
        flooding = apart.submit(flood, c.servers[home].address, "timed-takes", args.clients, args.seconds)
        waits: list[float] = []
        while not flooding.done():
            waits.append(step())
            time.sleep(0.1)
        say(flooding.result())
    say("the slow steps took", *(f"{wait:.1f}" for wait in waits if wait > 0.2))
    return max(waits) < 3, f"the longest of {len(waits)} steps across shards took {max(waits):.1f} s"


if __name__ == "__main__":
    run(case)
