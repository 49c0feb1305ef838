#!/usr/bin/env python3
"""A server that clients cannot reach gets no lead back while that lasts, and leads again once it has ended.

Each server has one reader that waits. None has a reason of its own to dial the hidden server once that leads nothing.
"""

import time

from harness.cluster import Verdict, options, require, run, until
from harness.gray_faults import SICK, ClientLink, watch


def case() -> Verdict:
    args = options(seconds=80)
    with ClientLink() as c:
        for server in range(3):
            c.start("take", f"{c.queue_on(server)}/out", "--follow", "--cluster", c.servers[0].address)
        require(until(lambda: all(c.metric("streams", server) for server in range(3)), 60), "no readers")
        with c.impaired(held=True):
            watch(c, time.time(), args.seconds, [])
        out = [seen.named and seen.replaced for seen in c.sightings]
        require(any(out), "it was never replaced")
        lapses = out[out.index(True) :].count(False)
        back = bool(until(lambda: c.servers[SICK].id in [shard["leader"] for shard in c.status()["shards"]], 40))
    return back and not lapses, f"{lapses} lapses while it was hidden; it led again afterwards: {back}"


if __name__ == "__main__":
    run(case)
