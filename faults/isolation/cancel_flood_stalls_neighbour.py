#!/usr/bin/env python3
"""A flood of requests that end at once does not hold up another connector of the shard. Each of `--clients` streams
sends 65,536 in one message: takes or puts that are `cancelled` already, as a library's repeats are, or that have a
timeout of 0. `--how none` leaves the flood out.
"""

import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context

from harness.cluster import Bystander, Cluster, Verdict, options, require, run, say
from harness.port_stream import Stream, connect, field, puts, takes

MOST = 65_536
FLOODS = {
    "takes": field(4, field(1, 1) + field(2, MOST) + field(3, 0) + field(5, 1)),
    "puts": field(3, field(1, 1) + field(2, b"1") * MOST + field(4, 0) + field(6, 1)),
    "timed-takes": takes(1, MOST, timeout_ms=0),
    "timed-puts": puts(1, [b"1"] * MOST, timeout_ms=0),
    "none": b"",
}


def flood(address: str, how: str, clients: int, seconds: int) -> str:
    """Floods the connector `idle`, and returns what its streams heard."""
    channel = connect(address)
    streams = [Stream(channel, "idle/in" if "puts" in how else "idle/out", f"client{n}") for n in range(clients)]
    require(all(stream.opened.wait(20) for stream in streams), "the streams did not open")
    for stream in streams:
        stream.send(FLOODS[how])
    time.sleep(seconds)
    heard = f"{sum((stream.outcomes for stream in streams), Counter())}, {Counter(each.ended for each in streams)}"
    for stream in streams:
        stream.close()
    return heard


def case() -> Verdict:
    args = options(how="takes", clients=80, heap="256m", seconds=15)
    # The flood has a process of its own, or reading its answers would hold up the neighbour's client.
    with Cluster(heap=args.heap) as c, ProcessPoolExecutor(1, get_context("spawn")) as apart:
        c.cli("balancer", "off").check()
        c.deploy("idle", "(in, out) { sync(in, out) }", c.site_of(0))
        neighbour = Bystander(c, c.queue_on(0))
        address = c.servers[c.leader("idle")].address
        neighbour.read()
        say(apart.submit(flood, address, args.how, args.clients, args.seconds).result())
        waits = neighbour.read()
        say(waits)
        dead = c.dead()
        c.explain_deaths()
    longest = max(waits.longest_ms, waits.longest_take_ms)
    return not dead and longest <= 2000, f"the neighbour waited up to {longest} ms; {dead} servers died"


if __name__ == "__main__":
    run(case)
