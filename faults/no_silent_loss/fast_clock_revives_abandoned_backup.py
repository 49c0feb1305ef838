#!/usr/bin/env python3
"""Putting back one server costs nothing, though a clock was once ahead (operations.md).

As `abandoned_backup_of_one_server --way put`, but the clocks are a day ahead at the cluster's first start, and right
from before Monday's backup on. No clock is set back with the backups. With `--when tuesday` they are ahead only in the
run that is given up, and with `--one` then only s3's. With `--together` all servers restart as s3 gets its backup.
The queue must give 1, 2, 3, 7, 8, 9. `--control` has all clocks right. It needs libfaketime.
"""

import time

from harness.backups import SEEDS
from harness.cluster import Verdict, options, run
from harness.histories import Histories

OPTIONS = options(when=("first", "tuesday"), together=False, one=False, control=False)
AHEAD = "" if OPTIONS.control else "+1d"


def case() -> Verdict:
    with Histories(heap="256m") as cluster:
        if OPTIONS.when == "first":
            cluster.begin(AHEAD)
            cluster.stop_all()
        cluster.begin()
        cluster.live_monday()
        cluster.begin(AHEAD if OPTIONS.when == "tuesday" else "", [2] if OPTIONS.one else SEEDS)
        cluster.put_all(4, 5, 6)
        cluster.abandon_tuesday()
        cluster.begin()
        cluster.revive("tuesday", OPTIONS.together)
        time.sleep(10)
        return cluster.verdict(10)


run(case)
