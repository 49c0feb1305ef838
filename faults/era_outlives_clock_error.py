#!/usr/bin/env python3
"""Putting back one server costs nothing, though a clock was a little wrong long before (F2, F4, operations.md#backups).

The clocks are 5 minutes behind in the run that is given up, and right in all others. With `--way ahead` they are
2 minutes ahead until Monday's backup, and right ever after; the restored run then begins `--wait` s after the first.
All servers are put back to Monday, and later restart as s3 alone gets Tuesday's backup. The queue must give 1, 2, 3, 7,
8, 9. `--control` has all clocks right. With `--alone` only s3 restarts. It needs libfaketime.
"""

import os
import time
from pathlib import Path

from backups import SEEDS, BackedUp
from cluster import QUEUE, Verdict, now, options, require, run, say

OPTIONS = options(way=("behind", "ahead"), wait=62, alone=False, control=False)
ITEMS = [1, 2, 3, 7, 8, 9]
FAKE = {
    "LD_PRELOAD": str(next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), "")),
    "FAKETIME": "+120" if OPTIONS.way == "ahead" else "-300",
    "FAKETIME_DONT_FAKE_MONOTONIC": "1",
    "FAKETIME_FORCE_MONOTONIC_FIX": "0",
    "NO_FAKE_STAT": "1",
}


def case() -> Verdict:
    require(FAKE["LD_PRELOAD"], "libfaketime is not installed")
    with BackedUp(heap="256m") as cluster:

        def start(wrong: bool) -> float:
            os.environ.update(FAKE if wrong and not OPTIONS.control else {})
            cluster.launch_all(SEEDS)
            for name in FAKE:
                os.environ.pop(name, None)
            require(cluster.becomes_healthy(3), cluster.waits())
            return now()

        def put(*items: int) -> None:
            for seq, item in enumerate(items, 1):
                cluster.put("q/in", f"w{items[0]}", seq, item).check()

        first = start(OPTIONS.way == "ahead")
        cluster.deploy("q", QUEUE, cluster.site_of(2))
        put(1, 2, 3)
        cluster.stop_all()
        cluster.back_up("monday")
        say(f"Tuesday's run began {start(OPTIONS.way == 'behind') - first:.0f} s after Monday's")
        put(4, 5, 6)
        cluster.stop_all()
        cluster.back_up("tuesday")
        for server in SEEDS:
            cluster.put_back("monday", server)
        if OPTIONS.way == "ahead":
            time.sleep(max(0, first + OPTIONS.wait - now()))
        start(False)
        put(7, 8, 9)
        restarted = [2] if OPTIONS.alone else SEEDS
        for server in restarted:
            cluster.stop(server)
        cluster.put_back("tuesday", 2)
        cluster.launch_all(restarted)
        say("healthy:", cluster.becomes_healthy(3, 25), cluster.waits())
        for entry in cluster.servers:
            lines = entry.log.read_text().splitlines()
            say(entry.id, [line.split("Leading ")[1].split(",")[0] for line in lines if "Leading shard-3" in line])
        got, last = cluster.drain("q/out", patience=5)
        say("the last take:", last)
        return got == ITEMS, f"{ITEMS} were acknowledged, and {got} taken"


run(case)
