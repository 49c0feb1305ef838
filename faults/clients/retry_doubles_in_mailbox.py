#!/usr/bin/env python3
"""A retry that waits in a buffer before a confirming port keeps its lease, so the buffer gets no second copy of it.
With --control that buffer is a fifo."""

import time

from harness.cluster import Cluster, Verdict, options, run

WAYS = {"mailbox": """mailbox<"'worker'", "1h", 100>(leased, work, unclaimed)""", "log": 'log<"1h", 100>(leased, work)'}


def case() -> Verdict:
    args = options(way=tuple(WAYS), control=False)
    way = "fifo<100>(leased, work)" if args.control else WAYS[args.way]
    with Cluster(1) as c:
        c.deploy("q", '(in, work, result, out) { jobs<"", "1s", 3, 100>(in, leased, result, out, out) %s }' % way)
        c.take("q/work", "worker", 1, confirm=True, timeoutMs=100)
        c.put("q/in", "shop", 1, "A").check()
        time.sleep(7)
        held = max(int(buffer["fill"]) for buffer in c.call("inspect", {"connector": "q"}).check().body["buffers"])
    return held <= 2, f"{held} items wait for a worker, where the first attempt and one retry should"


if __name__ == "__main__":
    run(case)
