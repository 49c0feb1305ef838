#!/usr/bin/env python3
"""Whatever one connector's clients do within the limits, other connectors go on (docs/promises.md, 6).

A merger has 16 inputs and no reader. 400 writers each have one put of 1 MB waiting there, which is 25 MB a port.
Another connector, an empty queue, must still accept puts of 400 kB. With --control all writers share one input.
"""

import time

from harness.cluster import QUEUE, Cluster, Verdict, options, run, say
from harness.services import hear, python, start

WRITERS = """
import sys, tidelock
cluster = tidelock.connect()
writers = [cluster.writer(f"merger/in[{1 + n % int(sys.argv[1])}]", f"w{n}") for n in range(int(sys.argv[2]))]
puts = [writer.submit("x" * 1_000_000) for writer in writers]
print("ready")
for put in puts:
    put.result()"""


def case() -> Verdict:
    args = options(writers=400, bytes=400_000, heap="3g", control=False)
    with Cluster(1, heap=args.heap) as c:
        c.deploy("merger", "(in[1..16], out) { for k = 1..16 { sync(in[k], out) } }")
        c.deploy("q", QUEUE)
        hear(start(c, [python(), "-u", c.file("writers.py", WRITERS)], 1 if args.control else 16, args.writers))
        time.sleep(15)
        say(*(line for line in c.metrics(0).splitlines() if 'pool="requests"' in line))
        completed = 0
        for _ in range(10):
            answer = c.put("q/in", "neighbour", completed + 1, "y" * args.bytes, timeoutMs=2000)
            completed += answer.ok
            time.sleep(0.5)
    return completed == 10, f"{completed} of the neighbour's 10 puts completed, and the last got {answer}"


if __name__ == "__main__":
    run(case)
