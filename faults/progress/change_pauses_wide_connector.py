#!/usr/bin/env python3
"""A party joins a busy connector that has 10,000. Its ports, and a queue on its shard, wait under 500 ms.

In a `hub` each party writes to a buffer of its own, and in a `topic` each reads from one. `--parties 100` leaves the trigger out.
"""

import time

from harness.cluster import Bystander, Cluster, Verdict, options, run, say

SHAPES = {
    "hub": "(in, out, w[1..{n}]) {{ fifo<1000>(in, out) for i = 1..{n} fifo<100>(w[i], out) }}",
    "topic": "(in, out, news, r[1..{n}]) {{ fifo<1000>(in, out) for i = 1..{n} fifo<100>(news, r[i]) }}",
}


def case() -> Verdict:
    args = options(parties=10_000, shape=tuple(SHAPES), changes=2)
    with Cluster(heap="4g") as c:

        def deploy(parties: int) -> None:
            body = SHAPES[args.shape].format(n=parties)
            c.try_deploy("wide", body, "--force", "--yes", rules=c.site_of(0), heap="3g").check()
            time.sleep(3)

        neighbour = Bystander(c, c.queue_on(0))
        deploy(args.parties)
        own = Bystander(c, "wide")
        time.sleep(3)
        say("before:", own.read(), neighbour.read())
        pauses = []
        for joined in range(1, args.changes + 1):
            deploy(args.parties + joined)
            waits = [own.read(), neighbour.read()]
            say("its own ports, and the neighbour:", *waits)
            pauses.append(max(max(each.longest_ms, each.longest_take_ms) for each in waits))
    return max(pauses) < 500, f"the longest waits were {pauses} ms"


if __name__ == "__main__":
    run(case)
