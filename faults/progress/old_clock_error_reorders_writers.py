#!/usr/bin/env python3
"""Writers are served longest-waiting first, and a wrong time of day leaves that "unaffected" (docs/promises.md).

s3 runs with its clock ten minutes ahead. Two saved puts wait on different shards, one for 5 s longer. Then all servers
crash, and start with right clocks, s3 first. A take must get the older item. With `--way founder` s3 was the first to
start when its clock was wrong, and is not the first after the crash. With `--control` no clock is ever wrong.
It needs libfaketime.
"""

import signal

from harness.backups import SEEDS, BackedUp
from harness.cluster import Verdict, options, require, run, until
from harness.sites import pins
from harness.wrong_clocks import clock_ahead, older_go_first, save_late_put, save_puts

FAST = 2


def case() -> Verdict:
    args = options(way=("latecomer", "founder"), control=False)
    with BackedUp(heap="256m") as cluster:

        def start(first: int, error: int) -> None:
            for server in sorted(SEEDS, key=lambda each: each != first):
                with clock_ahead(error if server == FAST else 0):
                    cluster.launch_apart([server])
                # The list is by number, so those that start later need a place in it.
                cluster.servers += cluster.servers[:1] * (len(SEEDS) - len(cluster.servers))
                if server == first:
                    require(until(lambda: cluster.metric("heap_used_bytes", server), 30), "it did not start")
            require(cluster.becomes_healthy(3), cluster.waits())

        before, after = (0, FAST) if args.way == "latecomer" else (FAST, 0)
        start(before, 0 if args.control else 600)
        save_puts(cluster, pins(a="high low out", b="older", c="younger"))
        save_late_put(cluster)
        cluster.stop_all(signal.SIGKILL)
        start(after, 0)
        require(until(lambda: cluster.fragment("m1", "younger")["server"] == "s3", 40), "s3 did not lead again")
        return older_go_first(cluster)


run(case)
