#!/usr/bin/env python3
"""`why` says what a port waits for (docs/api.md), so it must not say that a blocked high input can flow.

A priority feeds a full `join`, and a high put waits there. Then `why` is asked about the low input. With --control
the full buffer is a fifo.
"""

from harness.cluster import Cluster, Verdict, options, require, run
from harness.open_requests import Sent

JOIN = '(high, low, other, out, late) { sync(other, x[2]) join<"value", "1h", 1>(x[1..2], out, late)'
FIFO = "(high, low, out) { fifo1(x[1], out)"


def case() -> Verdict:
    args = options(control=False)
    with Cluster(1, heap="256m") as c:
        c.deploy("pairs", (FIFO if args.control else JOIN) + " prioritymerger(high, low, x[1]) }")
        c.put("pairs/high", "first", 1, 1).check()
        high = Sent(c, 0, "put", "pairs/high", "second", seq=1, value=2)
        require(not high.answered(0.5), "the high put does not wait")
        causes = [cause["text"] for cause in c.call("why", {"port": "pairs/low"}).check().body["causes"]]
    return not any("can flow" in cause for cause in causes), f"while the high put waited, why said {causes}"


run(case)
