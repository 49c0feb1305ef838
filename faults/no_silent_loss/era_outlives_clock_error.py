#!/usr/bin/env python3
"""Putting back one server costs nothing, though a clock was a little wrong long before (operations.md).

The clocks are 5 minutes behind in the run that is given up, and right in all others. With `--way ahead` they are
2 minutes ahead until Monday's backup, and right ever after; the restored run then begins `--wait` s after the first.
All servers are put back to Monday, and later restart as s3 alone gets Tuesday's backup. The queue must give 1, 2, 3, 7,
8, 9. `--control` has all clocks right. With `--alone` only s3 restarts. It needs libfaketime.
"""

import time

from harness.cluster import Verdict, now, options, run
from harness.histories import Histories

OPTIONS = options(way=("behind", "ahead"), wait=62, alone=False, control=False)
WRONG = "" if OPTIONS.control else OPTIONS.way


def case() -> Verdict:
    with Histories(heap="256m") as cluster:
        first = cluster.begin("+120" if WRONG == "ahead" else "")
        cluster.live_monday()
        cluster.begin("-300" if WRONG == "behind" else "")
        cluster.put_all(4, 5, 6)
        cluster.abandon_tuesday()
        if OPTIONS.way == "ahead":
            time.sleep(max(0, first + OPTIONS.wait - now()))
        cluster.begin()
        cluster.revive("tuesday", together=not OPTIONS.alone)
        return cluster.verdict(25)


run(case)
