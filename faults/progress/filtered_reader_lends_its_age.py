#!/usr/bin/env python3
"""Whoever has waited longest goes first, also among a router's outputs (docs/semantics.md#order).

A router gives each order to a generalist, or to one of two specialists by its size. The specialist for large orders
asks first, the generalist a second later, and the specialist for small orders another second later. A small order must
then go to the generalist. One shard runs it all, with no fault and no load. `--control` leaves the take for large
orders out.
"""

import time

from harness.cluster import Cluster, Verdict, options, require, run, until

BODY = """(in, any, small, large) {
  xrouter(in, any, m) filter<"value < 100">(m, small) filter<"value >= 100">(m, large)
}"""


def case() -> Verdict:
    args = options(control=False)
    with Cluster(heap="512m") as cluster:
        cluster.deploy("desk", BODY, parts="import reo.xrouter;")
        takes = {}
        for port in ("any", "small") if args.control else ("large", "any", "small"):
            takes[port] = cluster.ask(0, f"desk/{port}", 1, 60)
            require(until(lambda: waiting(cluster) == len(takes), 20), "a take did not arrive")
            time.sleep(1)
        cluster.put("desk/in", "w", 1, 5).check()
        require(until(lambda: any(take.done() for take in takes.values()), 20), "no take was answered")
        served = [port for port, take in takes.items() if take.done() and take.result().ok]
        return (
            served == ["any"],
            f"takes came at {', '.join(takes)} in that order, and the small order went to {served}",
        )


def waiting(cluster: Cluster) -> int:
    ports = cluster.call("inspect", {"connector": "desk"}).check().body["ports"]
    return sum(client["waiting"] for port in ports for client in port["clients"])


run(case)
