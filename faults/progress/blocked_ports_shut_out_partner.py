#!/usr/bin/env python3
"""Waiting writers must not keep out the very put that they wait for (docs/promises.md, Progress).

On a heap of 1 GiB, 400 writers each have one put of 1 MB waiting at the 16 inputs of a merger, whose every item
needs an approval. A reader waits, and the approver puts 400 kB. That step must fire. With --control the writers
share one input.
"""

import time

from harness.cluster import Cluster, Verdict, options, run, say
from harness.services import hear, python, start

WRITERS = """
import sys, tidelock
cluster = tidelock.connect()
writers = [cluster.writer(f"c/in[{1 + n % int(sys.argv[1])}]", f"w{n}") for n in range(400)]
puts = [writer.submit("x" * 1_000_000) for writer in writers]
print("ready")
for put in puts:
    put.result()"""
APPROVER = """
import tidelock
tidelock.connect().writer("c/approval", "approver").put("y" * 400_000)"""


def case() -> Verdict:
    control = options(control=False).control
    with Cluster(1, heap="1g") as c:
        c.deploy(
            "c", "(in[1..16], approval, out) { for k = 1..16 { sync(in[k], m) } syncdrain(m, approval) sync(m, out) }"
        )
        hear(start(c, [python(), "-u", c.file("writers.py", WRITERS)], 1 if control else 16))
        time.sleep(10)
        start(c, [python(), c.file("approver.py", APPROVER)])
        answer = c.take("c/out", "reader", 1, timeoutMs=25_000)
        say(c.cli("why", "c/in[1]").text[:400])
    return answer.ok, f"a take that waited up to 25 s was {answer.outcome}"


if __name__ == "__main__":
    run(case)
