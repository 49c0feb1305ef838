#!/usr/bin/env python3
"""A bag gives its oldest item that can flow, also if that item's partner has just been put into a second bag from
afar.

Requests wait in a bag for a crane. The older also needs a truck from a second bag, and the younger does not. A
truck is put at a far site, which decides that step. Once it is answered, one crane is added. The older request must
get it. Nothing fails. The control has a fifo for the second bag.
With --unfit, that bag also holds an item that can never flow.
"""

import time

from harness.cluster import Verdict, options, run
from harness.sites import Client, Sites, pins

ARGS = options(control=False, unfit=False, rounds=6, rtt=100, gap=0.0)
BODY = f"""(request, crane, far, gate, audit, out) {{
  bag<100>(request, ask) pool<"value", "true", 100>(crane, never, ask, got)
  sync(far, t) sync(gate, t) fifo<100>(t, audit) {"fifo" if ARGS.control else "bag"}<100>(t, truck)
  filter<"value == 'older'">(ask, needy)
  filter<"value == 'truck'">(truck, fit) syncdrain(truck, fit) syncdrain(needy, truck)
  sync(needy, y) filter<"value != 'older'">(ask, y) fifo<100>(y, out)
  syncdrain(ask, y)
}}"""


def case() -> Verdict:
    with Sites("--rtt", f"a-b={ARGS.rtt}ms,a-c={ARGS.rtt}ms,b-c={ARGS.rtt}ms", heap="256m") as cluster:
        cluster.deploy("quay", BODY, pins(b="far gate t audit", a="*"))
        request, crane, far, out = (
            Client(cluster, f"quay/{port}", "c", cluster.leader("quay", port))
            for port in ("request", "crane", "far", "out")
        )
        if ARGS.unfit:
            far.put("wreck", 10).check()
        passed = 0
        for number in range(ARGS.rounds):
            request.put("older", 10).check()
            request.put("younger", 10).check()
            time.sleep(0.3)
            far.put("truck", 10).check()
            time.sleep(ARGS.gap)
            crane.put(f"{number}a", 10).check()
            passed += out.take(10).check().value != "older"
            crane.put(f"{number}b", 10).check()
            out.take(10).check()
        return not passed, f"the younger request got the crane in {passed} of {ARGS.rounds} rounds"


if __name__ == "__main__":
    run(case)
