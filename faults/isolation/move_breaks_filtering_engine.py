#!/usr/bin/env python3
"""A move pauses only its connector, so the shard that it leaves keeps its engine and its leader.

Writers at site a put through a filter, which drops some items, to a queue at site b. Their fragment is moved back and
forth between the two servers of site a. There is no fault. With --control the filter drops nothing.
"""

import threading
import time
from functools import partial

from harness.cluster import Cluster, Verdict, background, now, options, require, run

BODY = """(a, b, out) {
  filter<"value > 0">(a, m) filter<"value > 0">(b, m) fifo<1000000>(m, n) filter<"value > 5">(n, out)
}"""
RULES = '[{nodes: a, site: a}, {nodes: "*", site: b}]'


def case() -> Verdict:
    args = options(control=False, seconds=55.0)
    values = [1, 1, 1, 1, 1] if args.control else [1, 0, 1, 0, 1]
    stop = threading.Event()
    with Cluster(4) as cluster:
        cluster.deploy("sift", BODY, RULES)
        homes = [server.id for server in cluster.servers if server.site == "a"]

        def write(writer: int) -> None:
            seq = 1
            while not stop.is_set():
                body = {"port": "sift/a", "client": f"w{writer}", "seq": seq, "done": seq - 1, "values": values}
                if cluster.call("put", body, writer % cluster.size).ok:
                    seq += len(values)
                else:
                    time.sleep(0.1)

        def total(metric: str) -> int:
            return int(sum(cluster.metric(metric, server) for server in range(cluster.size)))

        writers = [background(partial(write, writer)) for writer in range(16)]
        end = now() + args.seconds
        while now() < end and not total("engine_failures"):
            homes.reverse()
            cluster.call("move", {"connector": "sift", "to": homes[0]}, 1)
        stop.set()
        for writer in writers:
            writer.result()
        failures, moves = total("engine_failures"), total("parts_left")
        require(failures or moves >= 4, f"only {moves} moves were made")
        return failures == 0, f"{failures} engines broke an invariant and gave up their shard in {moves} moves"


run(case)
