#!/usr/bin/env python3
"""Two histories never both serve, also if they parted before there were marks.

Under release 0.2.0 (`--old`, its launcher) all servers are put back from Tuesday to Monday, and go on. At the upgrade
s3, which leads the queue, has its Tuesday folder, with no sign of having been copied. Once `recover` has kept s1's
history wherever `status` asks, the queue must give the acknowledged items.
With `--control` s3 keeps its folder, and nothing may stop.
"""

import shutil
from pathlib import Path

from harness import cluster as library
from harness.backups import SEEDS
from harness.cluster import Verdict, options, require, run, until
from harness.histories import Histories


def case() -> Verdict:
    args = options(control=False, old="")
    require(args.old, "--old must name the bin/tidelock of an earlier release")
    new = library.TIDELOCK
    library.TIDELOCK = Path(args.old).absolute()
    with Histories(heap="256m") as c:
        c.history_to_keep = "s1"
        c.begin()
        c.live_monday()
        c.begin()
        c.put_all(4, 5, 6)
        c.stop_all()
        folder, tuesday = c.servers[2].data, c.root / "tuesday"
        folder.rename(tuesday)
        for server in SEEDS:
            c.put_back("monday", server)
        c.begin()
        c.put_all(7, 8, 9)
        c.stop_all()
        if not args.control:
            shutil.rmtree(folder)
            tuesday.rename(folder)

        library.TIDELOCK = new
        c.launch_all(SEEDS)
        until(lambda: not c.recover_stopped() and c.becomes_healthy(3, 2), 60)
        until(lambda: c.fragment("q")["server"] == "s3", 12)
        right, figure = c.verdict(20)
    return right and not (args.control and c.recoveries), f"{figure}, after {len(c.recoveries)} recoveries"


run(case)
