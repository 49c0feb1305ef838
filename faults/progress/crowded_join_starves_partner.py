#!/usr/bin/env python3
"""Promise 5: an enabled step completes, with no livelock. A full `join` still takes the partners of its open groups.

A join with one place holds half a group, and 1,100 clients wait at its other input with items that would open more.
The missing partner must get in: at the low input of a priority, or with `--way lossy` at the crowd's own port, which
also feeds a `lossy` tap that nobody reads. With --control only 1,000 clients wait.
"""

import time

from harness.cluster import Cluster, Json, Verdict, now, options, require, run
from harness.open_requests import Sent

JOIN = 'filter<"value.k >= 0">(in, m) sync(other, x[2]) join<"value.k", "1h", 1>(x[1..2], out, late)'
REST: Json = {f"field{number}": "x" * 20 for number in range(30)}
WAYS = {
    "priority": ("second", "prioritymerger(m, second, x[1])"),
    "lossy": ("in", 'sync(m, x[1]) lossy(m, tap) transformer<"value.k">(tap, second)'),
}


def case() -> Verdict:
    args = options(way=tuple(WAYS), control=False, clients=1100)
    port, channels = WAYS[args.way]
    with Cluster(1) as c:
        c.deploy("pairs", f"(in, second, other, out, late) {{ {channels} {JOIN} }}")
        c.put("pairs/other", "first", 1, {"k": 0}).check()
        crowd = [
            Sent(c, 0, "put", "pairs/in", f"c{key}", seq=1, value={"k": key + 1, **REST}, timeoutMs=90_000)
            for key in range(1000 if args.control else args.clients)
        ]
        time.sleep(3)
        require(not crowd[0].answered(), "the crowd does not wait")
        began = now()
        put = c.put(f"pairs/{port}", "partner", 1, {"k": 0}, timeoutMs=10_000)
        outdated = c.metric("outdated_searches")
    return put.ok, f"the partner got {put} after {put.at - began:.1f} s and {outdated:.0f} discarded searches"


run(case)
