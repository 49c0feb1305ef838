#!/usr/bin/env python3
"""Promise 5: a buffer's ends are on two shards, and the reading end's shard is out of reach. The writing end's shard
then fails over, or all its servers restart. It still takes a put for each free place, and no more. The reader gets all
items later. `--fault none` leaves the trigger out."""

import time
from itertools import permutations

from harness.cluster import Cluster, Json, Verdict, options, require, run, say, until
from harness.sites import Client, pins

PLACES = 6


def split_buffer(c: Cluster) -> tuple[str, list[int], list[int]]:
    """Deploys one whose ends share at most one server. Gives the writing end's servers, and the reader's others."""
    for number, (here, there) in enumerate(permutations("abc", 2)):
        name = f"split{number}"
        c.deploy(name, f"(in, out) {{ fifo<{PLACES}>(in, out) }}", pins(**{here: "in", there: "out"}))
        writing, reading = ([c.index(copy) for copy in c.fragment(name, node)["copies"]] for node in ("in", "out"))
        if len(apart := [server for server in reading if server not in writing]) >= 2:
            return name, writing, apart
    raise LookupError("all shards share two servers")


def case() -> Verdict:
    args = options(fault=("failover", "restart", "none"))
    with Cluster(6, heap="256m", faults=True) as c:
        c.cli("balancer", "off").check()
        name, writing, apart = split_buffer(c)
        c.await_health()
        leader = c.leader(name, "in")
        via = next(server for server in writing if server != leader)
        writer, reader = Client(c, f"{name}/in", "writer", via), Client(c, f"{name}/out", "reader", via)
        for item in range(3):
            writer.put(item, 10).check()
        reader.take(10).check()
        time.sleep(1)

        for server in apart:
            c.fail("cut", server)
        time.sleep(1)
        writer.put(3, 10).check()
        victims: dict[str, list[int]] = {"failover": [leader], "restart": writing, "none": []}
        for server in victims[args.fault]:
            c.stop(server, "kill")
        if args.fault == "restart":
            c.start_up()  # It returns only when every shard serves.
            probe: Json = {"port": f"{name}/in", "client": "probe"}
            require(until(lambda: c.call("resume", probe, via).ok, 60), "the writing end's shard did not come back")
        puts = [writer.put(item, 3).outcome for item in range(4, 8)]
        say("four puts for three places:", puts)

        c.heal()
        items, _ = c.drain(f"{name}/out", via)
        say("the reader then got", items)
    accepted = puts.count("completed")
    return accepted == 3 and items == [1, 2, 3, 4, 5, 6], f"{accepted} puts completed, with 3 free places"


if __name__ == "__main__":
    run(case)
