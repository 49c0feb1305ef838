#!/usr/bin/env python3
"""Writers are served longest-waiting first, and a wrong time of day leaves that "unaffected" (S7, docs/promises.md).

Two writers share a high input, so their puts are saved. The one at site b has waited 5 s longer than the one at c.
Then c's server restarts with its clock a minute ahead, and leads again. A take must get the older item.
With `--way all` one more writer comes to c, and then every server restarts with its clock ten minutes behind.
With `--control` the clock is right. It needs libfaketime.
"""

import os
import time
from pathlib import Path

from cluster import Cluster, Verdict, options, require, run, say, until
from sites import pins

BODY = "(older, younger, low, out) { sync(older, high) sync(younger, high) prioritymerger(high, low, out) }"
NAMES = "m1", "m2", "m3"
FAKE = {
    "LD_PRELOAD": str(next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), "")),
    "FAKETIME_DONT_FAKE_MONOTONIC": "1",
    "FAKETIME_FORCE_MONOTONIC_FIX": "0",
    "NO_FAKE_STAT": "1",
}


def case() -> Verdict:
    args = options(way=("one", "all"), control=False)
    require(FAKE["LD_PRELOAD"], "libfaketime is not installed")
    with Cluster(heap="256m") as cluster:
        for name in NAMES:
            cluster.deploy(name, BODY, pins(a="high low out", b="older", c="younger"))
        for port in "older", "younger":
            for name in NAMES:
                cluster.ask(0, f"{name}/{port}", 1, 120, port)
            time.sleep(5 if port == "older" else 1)
        if args.way == "one":
            cluster.stop(2)
        else:
            time.sleep(4)
            cluster.ask(0, "m1/younger", 1, 120, "younger", tag="-late")
            time.sleep(1)
            for server in range(3):
                cluster.stop(server, "kill")
        error = "+60" if args.way == "one" else "-600"
        os.environ.update(FAKE, FAKETIME="+0" if args.control else error)
        cluster.up().check()
        del os.environ["LD_PRELOAD"]
        require(until(lambda: cluster.leader("m1", "younger") == 2, 40), "s3 did not lead again")
        time.sleep(4)
        got = [cluster.take(f"{name}/out", "reader", 1).check().value for name in NAMES]
        say(got)
    return set(got) == {"older"}, f"the younger writer went first at {got.count('younger')} of {len(NAMES)} mergers"


run(case)
