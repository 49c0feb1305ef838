#!/usr/bin/env python3
"""A put that is enabled all the time completes in bounded time, also while a pool that it does not use keeps changing.

A pool has many berths, of which none fits the request, and `fits` is not indexed. With --way lossy the request
comes through a `lossy`, so it must be lost and its put must complete. With --way priority the booking is the high
input of a `prioritymerger`, so a put at the low input must flow. Meanwhile another client adds and removes one
berth that does not fit either, 20 times a second each. With --way bag the `fits` is indexed and the pool has one
berth, but many requests are stuck in the bag before the high input. Nothing fails, and there are no placement
rules. The control leaves the pool alone.
"""

import threading
import time

from harness.cluster import Cluster, Verdict, background, now, options, run, say
from harness.sites import Client

ARGS = options(way=("lossy", "priority", "bag"), control=False, items=50000, rate=20, seconds=15)
FITS = "a.ship == b.ships[0]" if ARGS.way == "bag" else "a.ship in b.ships"
POOL = f'pool<"value.id", "{FITS}", 1000000>(berth, remove, ask, got)'
LOSSY = f"(request, berth, remove, out) {{ lossy(request, ask) {POOL} fifo<100>(got, out) }}"
PRIORITY = f"""(request, berth, remove, low, out) {{
  bag<1000000>(request, ask) {POOL} prioritymerger(got, low, chosen) fifo<100>(chosen, out)
}}"""


def stock(cluster: Cluster, home: int, port: str, values: list[object]) -> None:
    for first in range(0, len(values), 1000):
        batch = {"port": port, "client": "stock", "seq": first + 1, "done": first}
        cluster.call("put", batch | {"values": values[first : first + 1000]}, home).check()


def churn(cluster: Cluster, home: int, over: threading.Event) -> None:
    berth, remove = (Client(cluster, f"quay/{port}", "churn", home) for port in ("berth", "remove"))
    while not over.wait(0.5 / ARGS.rate):
        berth.put({"id": "spare", "ships": ["spare"]}, 30).check()
        time.sleep(0.5 / ARGS.rate)
        remove.put("spare", 30).check()


def case() -> Verdict:
    with Cluster(heap="2g") as cluster:
        cluster.deploy("quay", LOSSY if ARGS.way == "lossy" else PRIORITY)
        home = cluster.leader("quay")
        berths, stuck = {"lossy": (ARGS.items, 0), "priority": (ARGS.items, 1), "bag": (1, ARGS.items)}[ARGS.way]
        stock(cluster, home, "quay/berth", [{"id": number, "ships": ["other"]} for number in range(berths)])
        stock(cluster, home, "quay/request", [{"ship": "none"}] * stuck)
        port = "quay/request" if ARGS.way == "lossy" else "quay/low"
        for seq in range(1, 6):
            began = now()
            cluster.put(port, "c", seq, {"ship": "none"}, home).check()
        say(f"beside a quiet pool, such a put takes {now() - began:.3f} s")
        over = threading.Event()
        churning = background(lambda: None if ARGS.control else churn(cluster, home, over))
        time.sleep(1)
        began = now()
        first_put = cluster.ask(home, port, 1, ARGS.seconds, {"ship": "none"})
        time.sleep(1)
        if ARGS.way == "lossy":
            fitting = cluster.put(port, "other", 1, {"ship": "other"}, home, timeoutMs=ARGS.seconds * 500)
            say("another client's request, which the first berth fits:", fitting)
        answer = first_put.result()
        waited = answer.at - began
        searches = cluster.metric("outdated_searches_total", home)
        over.set()
        churning.result()
        return answer.ok and waited < 5, f"after {waited:.1f} s and {searches:.0f} outdated searches: {answer}"


if __name__ == "__main__":
    run(case)
