#!/usr/bin/env python3
"""A shard that has lost an acknowledged item says so.

One of three servers is down while the others save a put. Both their disks are then rolled back block by block, and all
three start. The queue must give the item or stop. With `--control` only one disk is rolled back.
"""

from harness.backups import SEEDS, BackedUp
from harness.cluster import QUEUE, Verdict, options, require, run


def case() -> Verdict:
    args = options(control=False)
    with BackedUp(heap="256m") as c:
        c.launch_all(SEEDS)
        require(c.becomes_healthy(3), c.waits())
        c.deploy("q", QUEUE, c.site_of(0))
        c.stop(2)
        c.back_up("before")
        c.insist(0, "put", "q/in", value="kept")
        c.stop_all()
        for server in (0,) if args.control else (0, 1):
            c.put_back("before", server)
            c.reseal(server)
        c.launch_all(SEEDS)
        stopped = not c.becomes_healthy(3, 40) or bool(c.recoveries)
        items = c.drain("q/out", patience=5)[0]
    return stopped or items == ["kept"], f"the queue gives {items}, and has {'' if stopped else 'not '}stopped"


run(case)
