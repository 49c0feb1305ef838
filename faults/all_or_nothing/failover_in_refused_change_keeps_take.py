#!/usr/bin/env python3
"""A refused change leaves the old connector as it was, also if its leader fails meanwhile. At a plain queue's
port "a request stops waiting when its connection or its leader is lost" (docs/promises.md#waiting).

A take waits at an empty queue. A change that would put a `lossy` there stops the queue, and will be refused. Just then
the server that leads the queue, and holds the take's connection, is killed. The next item must go to the only reader
that is left. With `--control` the server is killed after the refusal.
"""

import time

from harness.cluster import Verdict, background, options, require, run, say, until
from harness.sites import Sites

FORM = "(in, out, other, rest) {{ fifo<9>(in, x) {0}(x, out) {1}(other, rest) }}"


def case() -> Verdict:
    args = options(control=False)
    with Sites("--rtt", "a-b=200ms,a-c=200ms,b-c=200ms") as cluster:
        cluster.await_health()
        catalog = cluster.call("status", {}).body["catalog"]
        via = cluster.index(catalog["leader"])
        home = cluster.others(via)[0]
        rules = cluster.site_of(home)
        cluster.deploy("jobs", FORM.format("sync", "fifo<9>"), rules)
        cluster.put("jobs/other", "writer", 1, "held").check()
        gone = cluster.ask(home, "jobs/out", 1, 120)
        time.sleep(1)
        changed = FORM.format("lossy", "sync")
        change = background(lambda: cluster.try_deploy("jobs", changed, "--yes", rules=rules))

        def is_frozen() -> bool:
            return "chang" in str(cluster.call("why", {"port": "jobs/out"}, home).body)

        if args.control:
            change.result()
        else:
            require(until(is_frozen, 30, 0.01), "the queue never stood still")
        time.sleep(1 if args.control else 0.6)
        cluster.stop(home, "kill")
        say("deploy:", change.result().code, change.result().last_line)
        require(gone.result().status == 0, gone.result())
        time.sleep(15)
        cluster.put("jobs/in", "writer", 1, "job", via).check()
        take = cluster.take("jobs/out", "live", 1, via, timeoutMs=3000)
    return take.ok, f"15 s after the first reader lost its connection and its leader, the live reader got: {take}"


run(case)
