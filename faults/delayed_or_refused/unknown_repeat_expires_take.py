#!/usr/bin/env python3
"""A repeat that ends as `unknown` has settled nothing, so the first request waits on for its own timeout.

A reader has takes 1 and 2 waiting for 40 s at a `lossy`. It repeats take 2 with timeout 0 on another connection, and
hears `unknown`. Two items come seconds later, and both takes must get one. There is no fault. With --cut the ports
are at two sites. With --control there is no repeat.
"""

import time

from harness.cluster import Cluster, Verdict, now, options, require, run
from harness.sites import pins


def case() -> Verdict:
    args = options(control=False, cut=False)
    with Cluster(3 if args.cut else 1) as cluster:
        cluster.deploy("tap", "(in, out) { lossy(in, out) }", pins(a="in", b="out") if args.cut else "")
        began = now()
        first, second = (cluster.ask(0, "tap/out", seq, 40) for seq in (1, 2))
        time.sleep(2)
        if not args.control:
            repeat = cluster.ask(0, "tap/out", 2, 0).result()
            require(repeat.outcome == "unknown", repeat)
        time.sleep(3)
        require(not second.done(), "take 2 did not wait on")
        for seq in 1, 2:
            cluster.put("tap/in", "writer", seq, seq).check()
            time.sleep(1)
        first.result().check()
        answer = second.result()
    return answer.value == 2, f"item 2 was acknowledged, and take 2 got {answer} after {answer.at - began:.0f} s of 40"


run(case)
