#!/usr/bin/env python3
"""A connector flattens a list that is within the limits on size and depth. A queue beside it goes on.
`--way jobs` has the expression as a key, and `--way filter` as a filter. `--control` nests the list twice only."""

import sys
import time

from harness.cluster import QUEUE, Bystander, Cluster, Verdict, options, run, say

BODIES = {
    "jobs": '(in, work, result, out, failed) {'
    ' jobs<"value.flatten(1000)[0]", "60s", 1, 1000>(in, work, result, out, failed) }',
    "filter": '(in, work) { fifo<100>(in, a) filter<"value.flatten(1000).size() > 0">(a, b) fifo<100>(b, work) }',
}


def case() -> Verdict:
    args = options(control=False, way=("jobs", "filter"), elements=690_000)
    sys.setrecursionlimit(10_000)
    item: list[object] = ["k" * 300, *[0] * args.elements]
    for _ in range(1 if args.control else 990):
        item = [item]
    with Cluster(1, "1g") as c:
        c.deploy("q", QUEUE)
        c.deploy("j", BODIES[args.way])
        beside = Bystander(c, "q")
        time.sleep(2)
        beside.read()
        for seq in 1, 2:
            say("put", c.put("j/in", "p", seq, item, timeoutMs=25_000))
            say("take", c.take("j/work", "w", seq, timeoutMs=10_000 if seq == 1 else 100).status)
        waits, died = beside.read(), c.dead()
    longest = max(waits.longest_ms, waits.longest_take_ms)
    return longest < 2000 and not died, f"the other queue waited up to {longest} ms, and {died} servers died"


if __name__ == "__main__":
    run(case)
