#!/usr/bin/env python3
"""An enabled step fires promptly. Patience is only for a request that needs two partners (docs/promises.md#patience).

One server, no fault, default settings. Three filters sort orders by their kind, so each step has one put and one take.
The reader of kind 3 waits, and no such order ever comes. The other two readers ask in turn, `--apart` seconds after
each other, and each gets its order put at once. No put may need over 0.7 s. `--way queue` has a `fifo` before the
filters. With `--control` the reader of kind 3 stays away.
"""

import time

from harness.cluster import Cluster, Verdict, now, options, run
from harness.sites import Client

BODY = """(in, out1, out2, out3) { CHANNEL(in, m)
  filter<"value == 1">(m, out1) filter<"value == 2">(m, out2) filter<"value == 3">(m, out3) }"""


def case() -> Verdict:
    args = options(way=("direct", "queue"), apart=3.0, seconds=30, patience="1s", control=False)
    body = BODY.replace("CHANNEL", "sync" if args.way == "direct" else "fifo<100>")
    with Cluster(1, heap="256m") as c:
        c.try_deploy("t", body, "--patience", args.patience).check()
        if not args.control:
            c.ask(0, "t/out3", 1, 140)
        writer, end = Client(c, "t/in", "w", 0), now() + args.seconds
        waits: list[float] = []
        while now() < end:
            kind = len(waits) % 2 + 1
            take = c.ask(0, f"t/out{kind}", len(waits) // 2 + 1, 100)
            time.sleep(0.2)
            began = now()
            writer.put(kind, 100).check()
            waits.append(round(take.result().check().at - began, 1))
            time.sleep(args.apart)
    return max(waits) <= 0.7, f"orders reached their waiting readers after {waits} s"


run(case)
