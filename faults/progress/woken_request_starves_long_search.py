#!/usr/bin/env python3
"""A bag's request that can be booked all the time is booked in bounded time, also while an older one keeps waking in
vain.

Requests wait in a bag for a berth and a crane at it. The `fits` of berths is not indexed, and only the last of many
fits the younger request. The older request fits only a spare berth, which has no crane, so it can never flow.
Another client replaces that berth by a new one 20 times a second. Nothing fails, and there are no placement rules.
The control has no older request.
"""

import threading
import time

from harness.cluster import Cluster, Verdict, background, now, options, run
from harness.sites import Client

ARGS = options(control=False, items=50000, rate=20, seconds=15)
BODY = """(request, berth, remove, crane, out) {
  bag<100>(request, ask) pool<"value.id", "a.ship in b.ships", 1000000>(berth, remove, ask, got)
  pool<"value", "a.crane == b", 100>(crane, never, got, booked) fifo<100>(booked, out)
}"""


def churn(cluster: Cluster, home: int, over: threading.Event) -> None:
    berth, remove = (Client(cluster, f"quay/{port}", "churn", home) for port in ("berth", "remove"))
    number = 0
    while not over.wait(1 / ARGS.rate):
        number += 1
        berth.put({"id": f"spare{number}", "ships": ["older"], "crane": "none"}, 30).check()
        remove.put(f"spare{number - 1}", 30).check()


def case() -> Verdict:
    with Cluster(heap="1g") as cluster:
        cluster.deploy("quay", BODY)
        home = cluster.leader("quay")
        berths = [{"id": number, "ships": ["other"], "crane": "k"} for number in range(ARGS.items)]
        berths.append({"id": "last", "ships": ["younger"], "crane": "k"})
        for first in range(0, len(berths), 1000):
            batch = {"port": "quay/berth", "client": "stock", "seq": first + 1, "done": first}
            cluster.call("put", batch | {"values": berths[first : first + 1000]}, home).check()
        request, crane, out = (Client(cluster, f"quay/{port}", "c", home) for port in ("request", "crane", "out"))
        crane.put("k", 10).check()
        if not ARGS.control:
            request.put({"ship": "older"}, 10).check()
        time.sleep(2)
        over = threading.Event()
        churning = background(lambda: churn(cluster, home, over))
        time.sleep(1)
        request.put({"ship": "younger"}, 10).check()
        began = now()
        answer = out.take(ARGS.seconds)
        waited = now() - began
        searches = cluster.metric("searches_aside_total", home), cluster.metric("outdated_searches_total", home)
        over.set()
        churning.result()
        after = "" if answer.ok else f"; once the pool was left alone: {out.take(10)}"
        return (
            answer.ok and waited < 5,
            f"after {waited:.1f} s, with {searches} searches aside and outdated: {answer}{after}",
        )


if __name__ == "__main__":
    run(case)
