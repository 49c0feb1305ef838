#!/usr/bin/env python3
"""The critical alert TidelockBacklogHoldsWritersBack says that a buffer "has met a limit, and its writers wait". It
fires when `tidelock_backlog_limit` has been above 0 for five minutes (packaging/alerts.yaml). The manual's rate
limit (docs/patterns.md) that has given out its permits is healthy, and with no writer waiting must not meet that
condition.

With --control one of the two permits is left.
"""

import re
import time

from harness.cluster import Cluster, Verdict, options, run

LIMIT = """(in, out) { transformer<"0">(in, permit) delay<"1h", 2>(permit, back)
    syncdrain(back, back) fifo<100000>(in, out) }"""


def case() -> Verdict:
    chosen = options(control=False, seconds=12)
    with Cluster(1, "256m") as c:
        c.deploy("limit", LIMIT)
        for seq in [1] if chosen.control else [1, 2]:
            c.put("limit/in", "firm", seq, seq).check()
            c.take("limit/out", "reader", seq).check()
        time.sleep(chosen.seconds)
        raised = re.findall(r"^tidelock_backlog_limit\S* [1-9].*", c.metrics(0), re.M)
    return not raised, f"{chosen.seconds} s after the last put, with no request waiting: {raised}"


if __name__ == "__main__":
    run(case)
