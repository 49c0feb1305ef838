#!/usr/bin/env python3
"""Whoever has waited longest goes first, also among a router's outputs (docs/semantics.md#order).

A router feeds `any` and a second router. That feeds two filters, and `long` through 70 transformers. Takes come at
`small`, `long` and `any`. A large order goes to `long`, which asks again. The next must then go to `any`.
One server, no fault, no patience. `--control` has one transformer.
"""

import time

from harness.cluster import Cluster, Verdict, options, require, run, until

BODY = """(in, any, long, small, large) { xrouter(in, any, m) xrouter(m, w[0], n)
  for i = 1..LENGTH { transformer<"value + 0">(w[i-1], w[i]) } sync(w[LENGTH], long)
  filter<"value < 100">(n, small) filter<"value >= 100">(n, large) }"""


def case() -> Verdict:
    body = BODY.replace("LENGTH", "1" if options(control=False).control else "70")
    with Cluster(1, heap="256m") as c:
        c.try_deploy("desk", body, "--patience", 0, parts="import reo.xrouter;").check()
        takes = {}
        for port in "small", "long", "any":
            takes[port] = c.ask(0, f"desk/{port}", 1, 60)
            time.sleep(1)
        c.put("desk/in", "w", 1, 500).check()
        takes["long"].result(20).check()
        takes["long"] = c.ask(0, "desk/long", 2, 60)
        time.sleep(1)
        c.put("desk/in", "w", 2, 500).check()
        require(until(lambda: any(take.done() for take in takes.values()), 20), "no take was answered")
        served = [port for port, take in takes.items() if take.done()]
    return served == ["any"], f"the second order went to {served}"


run(case)
