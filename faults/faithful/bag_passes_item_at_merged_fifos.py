#!/usr/bin/env python3
"""A bag gives its oldest item that can flow, also if the partners of its items come from two buffers that merge.

Requests wait in a bag for a truck of their kind. Trucks come from two gates, each through a fifo. A truck for the
older request is put at the far gate, and once that is answered, one for the younger at the near gate. The older
request must leave first. Nothing fails, and the sites are 100 ms apart. The control has both gates at the bag's
site.
"""

import time

from harness.cluster import Verdict, options, run
from harness.sites import Client, Sites, pins

ARGS = options(control=False, rounds=10, rtt=100, gap=0.0)
MATCH = "match(a?, b?, c!) { #RBA {a, b, c} a = b, c = a }"
BODY = """(request, far, near, out) {
  bag<100>(request, ask) fifo<100>(far, truck) fifo<100>(near, truck) match(ask, truck, got) fifo<100>(got, out)
}"""


def case() -> Verdict:
    with Sites("--rtt", f"a-b={ARGS.rtt}ms,a-c={ARGS.rtt}ms,b-c={ARGS.rtt}ms") as cluster:
        cluster.deploy("quay", BODY, pins(a="*") if ARGS.control else pins(b="far", a="*"), parts=MATCH)
        request, far, near, out = (
            Client(cluster, f"quay/{port}", "c", cluster.leader("quay", port))
            for port in ("request", "far", "near", "out")
        )
        passed = 0
        for _ in range(ARGS.rounds):
            request.put("older", 10).check()
            request.put("younger", 10).check()
            time.sleep(0.2)
            far.put("older", 10).check()
            time.sleep(ARGS.gap)
            near.put("younger", 10).check()
            passed += [out.take(10).check().value for _ in range(2)] != ["older", "younger"]
        return not passed, f"the younger request left first in {passed} of {ARGS.rounds} rounds"


if __name__ == "__main__":
    run(case)
