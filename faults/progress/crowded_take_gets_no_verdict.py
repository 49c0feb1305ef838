#!/usr/bin/env python3
"""On a healthy cluster, a take that has no step is refused promptly after its timeout (docs/api.md).

An order needs `--size` workers at once, to whom routers give its tasks. It waits at site a, and one worker too few
waits at site b. One of those has a timeout of 1 s, and repeats its take as long as it hears `unknown`. It must be
refused within 5 s. No server fails. With `--control` one shard runs it all.
"""

import time

from harness.cluster import Cluster, Verdict, now, options, run
from harness.sites import pins

BODY = "(in, w[1..SIZE]) { sync(in, g) for i = 1..SIZE { sync(g, t[i]) xrouter(t[i], w[1..SIZE]) } }"


def case() -> Verdict:
    args = options(size=12, control=False)
    rules = pins(b="*") if args.control else pins(a="in", b="g t* w*")
    with Cluster(heap="512m") as c:
        c.deploy("c", BODY.replace("SIZE", str(args.size)), rules, "import reo.xrouter;")
        for worker in range(2, args.size):
            c.ask(0, f"c/w[{worker}]", 1, 100)
        c.ask(0, "c/in", 1, 100, "order")
        time.sleep(2)
        began, unknown = now(), 0
        while (take := c.take("c/w[1]", "w", 1, timeoutMs=1000)).outcome == "unknown" and now() < began + 20:
            unknown += 1
    return (
        take.outcome == "refused" and take.at < began + 5,
        f"after {take.at - began:.1f} s and {unknown} repeats, the take got {take}",
    )


run(case)
