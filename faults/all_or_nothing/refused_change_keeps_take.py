#!/usr/bin/env python3
"""A refused change leaves the old connector as it was. At a plain queue's port "a request stops waiting when
its connection or its leader is lost" (docs/promises.md#waiting).

A take waits at an empty queue. A change that would put a `lossy` there is refused. Then the server that leads the
queue, and holds the take's connection, is killed. The next item must go to the only reader that is left.
`--control` leaves the refused change out.
"""

import time

from harness.cluster import Cluster, Verdict, options, require, run, say

FORM = "(in, out, other, rest) {{ fifo<9>(in, x) {0}(x, out) {1}(other, rest) }}"


def case() -> Verdict:
    args = options(control=False)
    with Cluster(heap="512m") as cluster:
        rules = cluster.site_of(0)
        cluster.deploy("jobs", FORM.format("sync", "fifo<9>"), rules)
        cluster.await_health()
        cluster.put("jobs/other", "writer", 1, "held").check()
        home = cluster.leader("jobs", "out")
        via = cluster.others(home)[0]
        gone = cluster.ask(home, "jobs/out", 1, 120)
        time.sleep(1)
        if not args.control:
            change = cluster.try_deploy("jobs", FORM.format("lossy", "sync"), "--yes", rules=rules)
            require(change.code == 1, change.text)
            say(change.last_line)
            time.sleep(1)
        cluster.stop(home, "kill")
        require(gone.result().status == 0, gone.result())
        time.sleep(15)
        cluster.put("jobs/in", "writer", 1, "job", via).check()
        take = cluster.take("jobs/out", "live", 1, via, timeoutMs=3000)
        say(cluster.cli("inspect", "jobs").text)
    return take.ok, f"15 s after the first reader lost its connection and its leader, the live reader got: {take}"


run(case)
