#!/usr/bin/env python3
"""Requests that lapse get their verdicts promptly, however many there are, and none ends as `unknown`.

A row of seven tugs is cut over machines at three sites. Each step needs an order and the two tugs beside it. Tugs offer
more often than orders come, with timeouts of 50 and 70 ms. Nothing fails. With --control the row is not cut.
"""

import json
import subprocess

from harness.cluster import Verdict, options, run
from harness.sites import Sites

ROW = """import reo.sync; import reo.syncdrain; import reo.xrouter;
tows(tug[1..7], order[1..6], towed[1..6]) {
  for i = 1..7 sync(tug[i], berth[i])
  sync(berth[1], down[1]) sync(berth[7], up[7])
  for i = 2..6 xrouter(berth[i], up[i], down[i])
  for i = 1..6 { sync(order[i], towed[i]) syncdrain(order[i], down[i]) syncdrain(order[i], up[i+1]) }
}"""
LOAD = [
    {"put": "tows/order[*]", "share": 0.22, "bytes": 256, "timeoutMs": 50},
    {"put": "tows/tug[*]", "share": 0.78, "bytes": 256, "timeoutMs": 70},
    {"take": "tows/towed[*]"},
]


def case() -> Verdict:
    args = options(control=False, rate=1250, seconds=15)
    with Sites("--rtt", "a-b=4ms,a-c=10ms,b-c=12ms", size=7, heap="256m") as c:
        rules = [] if args.control else [{"nodes": "berth[*]", "spread": True}]
        deploy = {"name": "tows", "connector": c.file("tows.treo", ROW).name, "placement": rules}
        workload = c.file("tows.yaml", json.dumps({"deploy": [deploy], "load": LOAD, "rate": args.rate}))
        bench = c.start("bench", workload, "--duration", f"{args.seconds}s", stderr=subprocess.DEVNULL)
        report = json.loads(bench.communicate()[0])
    figure = f"{report['unknown']} requests ended as unknown, and the longest wait was {report['maxMs']} ms"
    return not report["unknown"] and report["maxMs"] < 2000, figure


if __name__ == "__main__":
    run(case)
