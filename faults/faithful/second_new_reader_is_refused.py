#!/usr/bin/env python3
"""Changes that only add readers keep what is held (docs/operations.md: "It gains readers, or loses some. Kept").

A tenant's buffer holds an item. One change adds another tenant, with a filter and a buffer of its own. The next adds a
plain tap behind the first tenant's buffer. Both must be accepted. With `--control` the new tenant has no filter.
`--order tap` makes the same two changes in the other order.
"""

from harness.cluster import Cluster, Verdict, options, run

FIRST = 'filter<"value.bin == 1">(in, x) fifo<9>(x, y) sync(y, one)'


def case() -> Verdict:
    args = options(control=False, order=("tenant", "tap"))
    way = "sync" if args.control else 'filter<"value.bin == 2">'
    additions = [("two", f"{way}(in, u) fifo<9>(u, two)"), ("tap", "lossy(y, tap)")]
    ports, channels = "in, one", FIRST
    with Cluster(size=1, heap="512m") as c:
        c.deploy("feed", f"({ports}) {{ {channels} }}")
        c.put("feed/in", "writer", 1, {"bin": 1}).check()
        for port, more in additions if args.order == "tenant" else reversed(additions):
            ports, channels = f"{ports}, {port}", f"{channels} {more}"
            result = c.try_deploy("feed", f"({ports}) {{ {channels} }}", "--yes")
            if result.code:
                return False, f"adding {port}: {result.last_line}"
        return c.take("feed/one", "reader", 1, timeoutMs=5000).ok, "both changes were accepted"


run(case)
