#!/usr/bin/env python3
"""Two disks that are rolled back lose what only they had, and no more (operations.md, "Rollbacks that go unnoticed").

One of three servers is down while the others save a put. Both their disks are then rolled back block by block, and all
three start. Nobody is left who knows of the put, so the queue must serve exactly what it held before it.
With `--control` only one disk is rolled back, and with `--witnessed` the third server stays up for the put. The queue
must then give both items.
"""

from harness.backups import SEEDS, BackedUp
from harness.cluster import QUEUE, Verdict, options, require, run


def case() -> Verdict:
    args = options(control=False, witnessed=False)
    with BackedUp(heap="256m") as c:
        c.launch_all(SEEDS)
        require(c.becomes_healthy(3), c.waits())
        c.deploy("q", QUEUE, c.site_of(0))
        c.put("q/in", "writer", 1, "earlier").check()
        if not args.witnessed:
            c.stop(2)
        c.back_up("before")
        c.insist(0, "put", "q/in", value="later")
        if args.witnessed:
            c.await_health()
        c.stop_all()
        for server in (0,) if args.control else (0, 1):
            c.put_back("before", server)
            c.reseal(server)
        c.launch_all(SEEDS)
        require(c.becomes_healthy(3), c.waits())
        items = c.drain("q/out", patience=5)[0]
    kept = ["earlier", "later"] if args.control or args.witnessed else ["earlier"]
    return items == kept and not c.recoveries, f"the queue gives {items}, after {len(c.recoveries)} recoveries"


run(case)
