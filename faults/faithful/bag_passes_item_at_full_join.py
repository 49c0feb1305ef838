#!/usr/bin/env python3
"""A bag gives its oldest item that can flow, and a step in doubt at a `join` is no reason to pass one over.

Requests wait in a bag for a truck, and then go to a join that is full. The older would open a group, and the
younger goes to a queue. A far take, which its own site decides, frees a place in the join. Once it is answered, one
truck is added. The older request must get it. Nothing fails, and the sites are 100 ms apart. The control has no
second writer at the far port, so the join's own shard decides.
"""

import time

from harness.cluster import Verdict, options, run
from harness.sites import Client, Sites, pins

ARGS = options(control=False, rounds=10, rtt=100, gap=0.0)
BODY = f"""(request, truck, papers, far, late, near{"" if ARGS.control else ", direct"}) {{
  bag<100>(request, ask) pool<"value", "true", 100>(truck, never, ask, got)
  filter<"value.far">(ask, j[1]) sync(papers, j[2]) join<"value.id", "1h", 1>(j[1..2], held, late)
  sync(held, far) {"" if ARGS.control else "sync(direct, far)"}
  filter<"!value.far">(ask, y) fifo<100>(y, near)
}}"""


def case() -> Verdict:
    with Sites("--rtt", f"a-b={ARGS.rtt}ms,a-c={ARGS.rtt}ms,b-c={ARGS.rtt}ms") as cluster:
        cluster.deploy("quay", BODY, pins(b="far" if ARGS.control else "far direct", a="*"))
        request, truck, papers, near, far = (
            Client(cluster, f"quay/{port}", "c", cluster.leader("quay", port))
            for port in ("request", "truck", "papers", "near", "far")
        )
        passed = 0
        for number in range(ARGS.rounds):
            for item in {"far": True, "id": "filler"}, {"far": True, "id": "older"}, {"far": False, "id": "younger"}:
                request.put(item, 10).check()
            truck.put(f"{number}a", 10).check()
            papers.put({"id": "filler"}, 10).check()
            time.sleep(0.3)
            far.take(10).check()
            time.sleep(ARGS.gap)
            truck.put(f"{number}b", 10).check()
            younger_went = near.take(0.3).ok
            passed += younger_went
            truck.put(f"{number}c", 10).check()
            papers.put({"id": "older"}, 10).check()
            far.take(10).check()
            if not younger_went:
                near.take(10).check()
            time.sleep(0.2)
        return not passed, f"the younger request got the truck in {passed} of {ARGS.rounds} rounds"


if __name__ == "__main__":
    run(case)
