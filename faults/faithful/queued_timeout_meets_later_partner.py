"""A put with a timeout of 0 must not go to a reader that comes later, even if an earlier put of its client is waiting.

The connector is one `sync` on one shard. Put 1 waits, put 2 has a timeout of 0, and two takes come 150 ms after it.
With --control there is no earlier put.
"""

import time

from harness.cluster import Cluster, Verdict, options, run

ROUNDS = 10
ARGS = options(control=False)


def case() -> Verdict:
    with Cluster(heap="512m") as c:
        c.deploy("pass", "(in, out) { sync(in, out) }")
        via = c.leader("pass")
        late = 0
        for number in range(ROUNDS):
            tag = str(number)
            earlier = [] if ARGS.control else [c.ask(via, "pass/in", 1, 5, "patient", tag)]
            time.sleep(0.3)
            brief = c.ask(via, "pass/in", 1 + len(earlier), 0, "brief", tag)
            time.sleep(0.15)
            # The second is held for the first, so both begin to wait at once, as a library's would.
            takes = [c.ask(via, "pass/out", 2, 0.5, tag=tag)]
            time.sleep(0.02)
            takes.append(c.ask(via, "pass/out", 1, 0.5, tag=tag))
            late += brief.result().ok
            for request in earlier + takes:
                request.result()
        return late == 0, f"{late} of {ROUNDS} puts with a timeout of 0 went to a take that was sent 150 ms later"


run(case)
