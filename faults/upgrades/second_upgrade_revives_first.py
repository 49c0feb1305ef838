#!/usr/bin/env python3
"""operations.md: with right clocks, one backup from a history that was given up replaces nothing.

An earlier release (`--old`, its launcher) is upgraded, and taken back as the changelog says: every server gets the
folder that was copied before. It then hands out 1 and 2, and acknowledges 4 and 5. At the second upgrade s3 has a
backup from the first, and starts `--late` seconds after the others. The queue must hold 3, 4, 5.
With `--control` s3's backup is from before the first upgrade, and so older still.
`--edit` says what else the first upgrade did: it deployed another connector, or changed, moved or undeployed the queue.

In two other ways the upgrade is the history to keep, and only s3 has it. With `--way before` s1 and s2 get their
backups from before it. With `--way reversed` they get those of the old release's later work, which came first and was
given up. Where the folders leave doubt the cluster stops, and the operator recovers from the history to keep.
That upgrade was adopted, so `adopt` must refuse the two older folders, and the operator empties them as it says.
"""

import shutil
import time
from pathlib import Path

from harness import cluster as library
from harness.backups import BackedUp
from harness.cluster import QUEUE, Verdict, options, require, run, say, until

ALL = [0, 1, 2]


def case() -> Verdict:
    edits = "", "deploy", "change", "move", "undeploy"
    args = options(control=False, late=0.0, old="", edit=edits, way=("back", "before", "reversed"))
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

        def upgrade() -> None:
            start(new)
            c.put("q/in", "trial", 1, "trial").check()
            if args.edit == "deploy":
                c.deploy("trial", QUEUE)
            elif args.edit == "change":
                c.try_deploy("q", "(in, out) { fifo<77>(in, out) }", "--yes").check()
            elif args.edit == "move":
                c.try_deploy("q", QUEUE, "--yes", rules=c.site_of((c.leader("q") + 1) % 3)).check()
            elif args.edit == "undeploy":
                c.cli("undeploy", "q", "--force").check()
            time.sleep(1)
            c.stop_all()
            c.back_up("trial")

        def go_on() -> None:
            start(old)
            say("taken under the old release:", [c.take("q/out", "reader", seq).check().value for seq in (1, 2)])
            for item in 4, 5:
                c.put("q/in", "writer", item, item).check()
            c.stop_all()
            c.back_up("old")

        histories = {"back": [upgrade, go_on], "before": [upgrade], "reversed": [go_on, upgrade]}
        for history in histories[args.way]:
            for server in ALL:
                c.put_back("before", server)
            history()

        if args.way == "back":
            c.put_back("before" if args.control else "trial", 2)
        else:
            for server in 0, 1:
                c.put_back("before" if args.control or args.way == "before" else "old", server)
        library.TIDELOCK = new
        c.history_to_keep = "s1" if args.way == "back" else "s3"
        c.launch_all([0, 1])
        time.sleep(args.late)
        c.launch_all([2])
        if args.way != "back":
            require(until(lambda: "another history" in c.cli("adopt", "--yes").text, 25), c.waits())
            c.stop_all()
            for server in 0, 1:
                shutil.rmtree(c.servers[server].data)
            c.launch_all(ALL)
        until(lambda: not c.recover_stopped() and c.healthy(), 25)
        healthy = c.becomes_healthy(3, 25)
        say("healthy after the second upgrade:", healthy, c.waits())
        items = c.drain("q/out", patience=5)[0]
    wanted: list[object] = [3, 4, 5] if args.way == "back" else [1, 2, 3, "trial"]
    return healthy and items == wanted, f"the queue gives {items}"


if __name__ == "__main__":
    run(case)
