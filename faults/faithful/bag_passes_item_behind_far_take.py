#!/usr/bin/env python3
"""A bag gives its oldest item that can flow, and a step in doubt at a buffer is no reason to pass one over.

Requests wait in a bag for a truck. The older one goes to a `fifo1` that lies whole at the bag's site, and the
younger to a near queue. The port that reads that `fifo1` is at another site, where a second writer feeds it too, so
that site decides. The `fifo1` is emptied by a take, and once the take is answered, one truck is added. The older
request must get it. With --way delay the buffer is a `delay`, which is never split. Nothing fails, and the sites
are 20 ms apart. The control has no second writer, so the buffer's own shard decides.
"""

import time

from harness.cluster import Verdict, options, run
from harness.sites import Client, Sites, pins

ARGS = options(way=("fifo", "delay"), control=False, rounds=20, rtt=20, gap=0.0)
BUFFER = {"fifo": "fifo1", "delay": 'delay<"1ms", 1>'}[ARGS.way]
BODY = f"""(request, truck, far, near{"" if ARGS.control else ", direct"}) {{
  bag<100>(request, ask) pool<"value", "true", 100>(truck, never, ask, got)
  filter<"value.far">(ask, x) {BUFFER}(x, held) sync(held, far) {"" if ARGS.control else "sync(direct, far)"}
  filter<"!value.far">(ask, y) fifo<100>(y, near)
}}"""


def case() -> Verdict:
    with Sites("--rtt", f"a-b={ARGS.rtt}ms,a-c={ARGS.rtt}ms,b-c={ARGS.rtt}ms") as cluster:
        cluster.deploy("quay", BODY, pins(a="request truck near x held", b="far" if ARGS.control else "far direct"))
        home = cluster.leader("quay", "truck")
        request, truck, near = (Client(cluster, f"quay/{port}", "c", home) for port in ("request", "truck", "near"))
        far = Client(cluster, "quay/far", "c", cluster.leader("quay", "far"))
        passed = 0
        for number in range(ARGS.rounds):
            for item in {"far": True, "is": "filler"}, {"far": True, "is": "older"}, {"far": False, "is": "younger"}:
                request.put(item, 10).check()
            truck.put(f"{number}a", 10).check()
            time.sleep(0.3)
            far.take(10).check()
            time.sleep(ARGS.gap)
            truck.put(f"{number}b", 10).check()
            younger_went = near.take(0.3).ok
            passed += younger_went
            truck.put(f"{number}c", 10).check()
            far.take(10).check()
            if not younger_went:
                near.take(10).check()
            time.sleep(0.2)
        return not passed, f"the younger request got the truck in {passed} of {ARGS.rounds} rounds"


if __name__ == "__main__":
    run(case)
