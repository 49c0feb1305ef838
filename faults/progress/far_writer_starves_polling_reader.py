"""A take gets the item of a writer that waits on its own shard, however short its timeout, whoever else waits.

A merger has its output and one writer at site a, and another writer at site b, 40 ms away. Both puts wait. A reader
at site a polls with a timeout of 0 or 20 ms. With --side router, a writer polls a router that has a near and a far
reader, and the far one has a second input, which is idle. With --control, nobody waits at site b.
"""

import time

from harness.cluster import Verdict, options, require, run, say
from harness.sites import Client, Sites, pins

POLLS = 20
MERGER = "(near, far, poll) { sync(near, poll) sync(far, poll) }"
ROUTER = "(poll, near, other, far) { xrouter(poll, o[1..2]) sync(o[1], near) sync(o[2], far) sync(other, far) }"


def case() -> Verdict:
    args = options(side=("merger", "router"), rtt=40, control=False)
    merger = args.side == "merger"
    with Sites(*["--rtt", f"a-b={args.rtt}ms"] * bool(args.rtt)) as cluster:
        imports = "" if merger else "import reo.xrouter;"
        rules = pins(a="near poll", b="far" if merger else "far other")
        cluster.deploy("c", MERGER if merger else ROUTER, rules, imports)
        via = cluster.leader("c", "poll")
        far_via = cluster.leader("c", "far")
        require(via != far_via, "the region is not cut")
        poller = Client(cluster, "c/poll", "poller", via)
        if not args.control:
            cluster.ask(far_via, "c/far", 1, 80, "far" if merger else None)
        seq, served = 1, []
        waiting = cluster.ask(via, "c/near", seq, 80, "near" if merger else None)
        for seconds in 0, 0.02:
            count = 0
            for _ in range(POLLS):
                time.sleep(0.05)
                if waiting.done():
                    seq += 1
                    waiting = cluster.ask(via, "c/near", seq, 80, "near" if merger else None)
                time.sleep(0.3)
                count += (poller.take(seconds) if merger else poller.put("item", seconds)).ok
            served.append(count)
            say(f"timeout {seconds * 1000:.0f} ms: {count} of {POLLS} polls completed")
        return min(served) >= POLLS - 1, f"{sum(served)} of {2 * POLLS} polls completed"


run(case)
