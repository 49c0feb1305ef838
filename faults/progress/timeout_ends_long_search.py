#!/usr/bin/env python3
"""However short its timeout, a request is not refused while its partners wait (docs/api.md#http).

A put passes costly filters into an empty queue, all on one shard. There is no fault, load or rival.
"""

from harness.cluster import Cluster, Verdict, now, options, require, run
from harness.sites import Client


def case() -> Verdict:
    args = options(filters=20)
    scans = " ".join(f"filter<\"!value.matches('[a-z]+@{i}')\">(x[{i}], x[{i + 1}])" for i in range(args.filters))
    with Cluster() as c:
        c.deploy("scan", f"(in, out) {{ sync(in, x[0]) {scans} fifo<9>(x[{args.filters}], out) }}", c.site_of(0))
        writer, item = Client(c, "scan/in", "crane", 0), "x" * 300_000
        writer.put(item, 120).check()
        began = now()
        took = writer.put(item, 120).check().at - began
        require(took > 0.2, f"the step took only {took:.2f} s; give more --filters")
        answer = c.put("scan/in", "hasty", 1, item, timeoutMs=0)
        while answer.outcome == "unknown" and now() < began + 60:
            answer = c.put("scan/in", "hasty", 1, item, timeoutMs=0)
        return answer.ok, f"the step takes {took:.1f} s, and a put with a timeout of 0 got {answer}"


run(case)
