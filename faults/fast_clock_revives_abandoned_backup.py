#!/usr/bin/env python3
"""Putting back one server costs nothing, though a clock was once ahead (F2, F4, operations.md#backups).

As `abandoned_backup_of_one_server --way put`, but the clocks are a day ahead at the cluster's first start, and right
from before Monday's backup on. No clock is set back with the backups. With `--when tuesday` they are ahead only in the
run that is given up, and with `--together` all servers restart as s3 gets its backup. The queue must give 1, 2, 3, 7,
8, 9. `--control` has all clocks right. It needs libfaketime.
"""

import os
import time
from pathlib import Path

from backups import SEEDS, BackedUp
from cluster import QUEUE, Verdict, options, require, run, say

OPTIONS = options(when=("first", "tuesday"), together=False, control=False)
ITEMS = [1, 2, 3, 7, 8, 9]
AHEAD = {
    "LD_PRELOAD": str(next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), "")),
    "FAKETIME": "+1d",
    "FAKETIME_DONT_FAKE_MONOTONIC": "1",
    "FAKETIME_FORCE_MONOTONIC_FIX": "0",
    "NO_FAKE_STAT": "1",
}


def case() -> Verdict:
    require(AHEAD["LD_PRELOAD"], "libfaketime is not installed")
    with BackedUp(heap="256m") as cluster:

        def start(*ahead: int) -> None:
            for server in SEEDS:
                os.environ.update(AHEAD if server in ahead and not OPTIONS.control else {})
                cluster.launch_all([server])
                for name in AHEAD:
                    os.environ.pop(name, None)
            require(cluster.becomes_healthy(3), cluster.waits())

        def put(*items: int) -> None:
            for seq, item in enumerate(items, 1):
                cluster.put("q/in", f"w{items[0]}", seq, item).check()

        if OPTIONS.when == "first":
            start(*SEEDS)
            cluster.stop_all()
        start()
        cluster.deploy("q", QUEUE, cluster.site_of(2))
        put(1, 2, 3)
        cluster.stop_all()
        cluster.back_up("monday")
        start(*SEEDS * (OPTIONS.when == "tuesday"))
        put(4, 5, 6)
        cluster.stop_all()
        cluster.back_up("tuesday")
        for server in SEEDS:
            cluster.put_back("monday", server)
        start()
        put(7, 8, 9)
        restarted = SEEDS if OPTIONS.together else [2]
        for server in restarted:
            cluster.stop(server)
        cluster.put_back("tuesday", 2)
        cluster.launch_all(restarted)
        time.sleep(10)
        say("healthy:", cluster.becomes_healthy(3, 10), cluster.waits())
        got, last = cluster.drain("q/out", patience=5)
        say("the last take:", last)
        return got == ITEMS, f"{ITEMS} were acknowledged, and {got} taken"


run(case)
