#!/usr/bin/env python3
"""A change to a window's number of credits is refused, or leaves the items that hold the old credits readable.

A queue admits an item for a credit, and each item that leaves becomes a credit again. Three items hold all three
credits, and the window is then changed to five. With --credits 3 the change only enlarges the queue.
"""

from harness.cluster import Cluster, Verdict, options, require, run, say

PARTS = "import reo.fifofull;"


def window(credits: int, places: int) -> str:
    return f"""(in, out) {{
  sync(in, a) fifo<{places}>(a, b) sync(b, out)
  sync(b, p[0]) for i = 1..{credits} {{ fifofull<0>(p[i-1], p[i]) }} syncdrain(a, p[{credits}])
}}"""


def case() -> Verdict:
    chosen = options(credits=5)
    with Cluster(size=1, heap="256m") as cluster:
        cluster.deploy("window", window(3, 3), parts=PARTS)
        for seq in range(1, 4):
            cluster.put("window/in", "writer", seq, seq, timeoutMs=5000).check()
        change = cluster.try_deploy("window", window(chosen.credits, 5), "--yes", parts=PARTS)
        say(f"exit {change.code}: {change.text}")
        require(change.code in (0, 1), change.text)
        items = cluster.drain("window/out")[0]
    return items == [1, 2, 3], f"of items 1 to 3, the reader got {items}"


run(case)
