#!/usr/bin/env python3
"""A backlog that outgrows the heaps loses its leader, and then all three servers. It drains whole and in order."""

from cluster import Cluster, Verdict, now, options, require, run
from long_queue import LongQueue, chunks


def case() -> Verdict:
    args = options(megabytes=400)
    with Cluster(heap="256m") as c:
        queue = LongQueue(c)
        queue.fill(args.megabytes)
        require(all(chunks(c, server) for server in range(3)), "a server has sealed nothing")
        c.stop(leader := c.leader(queue.name), "kill")
        if not queue.drain(queue.put // 4):
            return False, f"{queue.figure()} after the failover"
        for server in c.others(leader):
            c.stop(server, "kill")
        began = now()
        c.up().check()
        restart = now() - began
        return queue.drain(), f"{queue.figure()}; the restart took {restart:.1f} s"


if __name__ == "__main__":
    run(case)
