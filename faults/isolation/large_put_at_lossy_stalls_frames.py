#!/usr/bin/env python3
"""A large put to a connector with a `lossy` does not stall its neighbours' steps across shards.

Many connectors keep one shard busy, each with one put of 100 KB at a time. Another has a `lossy` there, and gets puts
of 2 MB. A third passes small items from another site to that shard, and none may wait as long as eight of the busy
connectors' puts do. With `--control` the large puts go to a connector without a `lossy`. With `--lossies` the busy
connectors have one too.
"""

import time

from harness.cluster import Verdict, background, now, options, run, say
from large_put_starves_in_backlog import BusyShard
from harness.sites import Client, Sites, pins


def case() -> Verdict:
    args = options(control=False, lossies=False, connectors=220, rtt=120, seconds=20)
    with Sites("--rtt", ",".join(f"{pair}={args.rtt}ms" for pair in ("a-b", "a-c", "b-c")), heap="1g") as c:
        shard = BusyShard(c, args.connectors, args.lossies)
        c.deploy("across", "(in, out) { sync(in, out) }", pins(a="out", b="in"))
        writer, reader = Client(c, "across/in", "w", 1), Client(c, "across/out", "r", 0)
        shard.start()
        shard.write("small" if args.control else "large", 2000)
        waits: list[float] = []
        end = now() + args.seconds
        while now() < end:
            began, take = now(), background(lambda: reader.take(60))
            writer.put(len(waits), 60).check()
            take.result().check()
            waits.append(now() - began)
            time.sleep(0.1)
        usual = shard.stop()
        say("the steps took", " ".join(f"{wait:.1f}" for wait in waits))
    return max(waits) < max(3, 8 * usual), f"the longest of {len(waits)} steps across shards took {max(waits):.1f} s"


run(case)
