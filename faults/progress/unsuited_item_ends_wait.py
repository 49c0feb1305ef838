#!/usr/bin/env python3
"""No request starves for good beside equal rivals (docs/promises.md, 5 and Patience).

One server, no fault, default settings. A take at `out` needs an order that passes a filter, and a truck. Each of the
two has a rival reader with long timeouts. Every 0.6 s there come a truck, an order that the filter drops, and one that
it passes. Each of the three has a writer of its own. The take must complete within `--seconds`.
With `--control` the orders that the filter drops stay away.
"""

import time
from functools import partial

from harness.cluster import Cluster, Verdict, background, now, options, run
from harness.sites import Client

BODY = """(order, truck, spareOrder, spareTruck, out) {
  filter<"value == 3">(order, m) xrouter(m, spareOrder, x) xrouter(truck, spareTruck, y)
  syncdrain(x, y) sync(x, out) }"""
PERIOD = 0.6


def case() -> Verdict:
    args = options(seconds=45, control=False)
    with Cluster(1, heap="256m") as c:
        c.deploy("c", BODY, parts="import reo.xrouter;")
        end = now() + args.seconds + 3
        served: dict[str, list[float]] = {"spareOrder": [], "spareTruck": []}

        def read(port: str) -> None:
            client = Client(c, f"c/{port}", "rival", 0)
            while now() < end and client.take(100).ok:
                served[port].append(now())

        def write(port: str, value: int, phase: float) -> None:
            client = Client(c, f"c/{port}", f"writer{value}", 0)
            while now() < end:
                time.sleep(PERIOD - (now() - phase) % PERIOD)
                client.put(value, 100)

        for port in served:
            background(partial(read, port))
        background(partial(write, "truck", 0, 0))
        background(partial(write, "order", 3, 0.4))
        if not args.control:
            background(partial(write, "order", 1, 0.2))
        time.sleep(2)
        began, take = now(), Client(c, "c/out", "patient", 0).take(args.seconds)
        end = now()
        orders, trucks = (sum(at > began for at in times) for times in served.values())
    return (
        take.ok,
        f"the take was {take.outcome} after {take.at - began:.1f} s; rivals got {orders} orders and {trucks} trucks",
    )


run(case)
