#!/usr/bin/env python3
"""A backlog that outgrows the heaps loses its leader, and then all three servers. It drains whole and in order.

It prints how long a failover and a restart take, with no backlog and with it. With `--wipe`, a server also loses its
disk. `--megabytes 10000` needs 33 GB."""

from itertools import count

from harness.cluster import Cluster, Verdict, finish, now, options, require, run, say, until
from harness.long_queue import LongQueue, chunks
from wiped_copy_fetches_backlog import names, wipe

SEQS = count(1)


def seconds_to_put(c: Cluster, probe: str, via: int) -> float:
    began, seq = now(), next(SEQS)
    require(until(lambda: c.put(f"{probe}/in", "probe", seq, seq, via).ok, 60, 0.02), "the shard does not serve")
    return now() - began


def time_kills(c: Cluster, probe: str) -> str:
    c.await_health()
    c.fail("kill", leader := c.leader(probe))
    failover = seconds_to_put(c, probe, c.others(leader)[0])
    for server in c.others(leader):
        c.stop(server, "kill")
    starting = c.start_up()
    restart = seconds_to_put(c, probe, 0)
    finish(starting).check()
    c.reload()
    return f"a put took {failover:.2f} s through a failover, and {restart:.1f} s through a restart"


def case() -> Verdict:
    args = options(megabytes=400, wipe=False)
    with Cluster(heap="256m") as c:
        queue, probe = LongQueue(c), c.queue_on(0)
        say("With no backlog,", time_kills(c, probe))
        queue.fill(args.megabytes)
        require(all(chunks(c, server) for server in range(3)), "a server has sealed nothing")
        say(f"With {args.megabytes} MB,", time_kills(c, probe))
        if args.wipe and (problem := wipe(c, 0, names(c, 1) & names(c, 2))):
            return False, problem
        return queue.drain(), queue.figure()


if __name__ == "__main__":
    run(case)
