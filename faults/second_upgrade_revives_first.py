#!/usr/bin/env python3
"""B2, F4, operations.md: with right clocks, one backup from a history that was given up replaces nothing.

An earlier release (`--old`, its launcher) is upgraded, and taken back as the changelog says: every server gets the
folder that was copied before. It then hands out 1 and 2, and acknowledges 4 and 5. At the second upgrade s3 has a
backup from the first, and starts `--late` seconds after the others. The queue must hold 3, 4, 5.
With `--control` s3's backup is from before the first upgrade, and so older still.
`--edit` says what else the first upgrade did: it deployed another connector, or changed, moved or undeployed the queue.
"""

import time
from pathlib import Path

import cluster as library
from backups import BackedUp
from cluster import QUEUE, Verdict, options, require, run, say

ALL = [0, 1, 2]


def case() -> Verdict:
    args = options(control=False, late=0.0, old="", edit=("", "deploy", "change", "move", "undeploy"))
    require(args.old, "give --old")
    new, old = library.TIDELOCK, Path(args.old).absolute()
    with BackedUp(heap="256m") as c:

        def start(release: Path) -> None:
            library.TIDELOCK = release
            c.launch_all(ALL)
            require(c.becomes_healthy(3, 40), c.waits())

        start(old)
        c.deploy("q", QUEUE)
        for item in 1, 2, 3:
            c.put("q/in", "writer", item, item).check()
        c.stop_all()
        c.back_up("before")

        start(new)
        c.put("q/in", "trial", 1, "trial").check()
        if args.edit == "deploy":
            c.deploy("trial", QUEUE)
        elif args.edit == "change":
            c.deploy("q", "(in, out) { fifo<77>(in, out) }")
        elif args.edit == "move":
            c.deploy("q", QUEUE, c.site_of((c.leader("q") + 1) % 3))
        elif args.edit == "undeploy":
            c.cli("undeploy", "q", "--force").check()
        time.sleep(1)
        c.stop_all()
        c.back_up("trial")

        for server in ALL:
            c.put_back("before", server)
        start(old)
        say("taken after the way back:", [c.take("q/out", "reader", seq).check().value for seq in (1, 2)])
        for item in 4, 5:
            c.put("q/in", "writer", item, item).check()
        c.stop_all()

        c.put_back("before" if args.control else "trial", 2)
        library.TIDELOCK = new
        c.launch_all([0, 1])
        time.sleep(args.late)
        c.launch_all([2])
        healthy = c.becomes_healthy(3, 25)
        say("healthy after the second upgrade:", healthy, c.waits())
        items = c.drain("q/out", patience=5)[0]
    return healthy and items == [3, 4, 5], f"the queue gives {items}"


if __name__ == "__main__":
    run(case)
