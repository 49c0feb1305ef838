#!/usr/bin/env python3
"""`bench` drives a `delay`, a `join` whose second input lags, and a `jobs` whose workers fail and vanish. The heaps are
so small that groups and leased jobs go to disk, and each server is killed in turn."""

import json
import time

from harness.cluster import Cluster, Verdict, finish, options, run

BODY = """(a, b, pair, pair2, both, late, in, work, result, out, failed) {
  delay<"4s", 1000000>(a, b)
  join<"value.key", "8s", 1000000>(pair, pair2, both, late)
  jobs<"value.key", "4s", 2, 1000000>(in, work, result, out, failed)
}"""
LOAD = """deploy: [{name: c, connector: c.treo}]
load:
  - {put: c/a, share: 0.2, bytes: 8000}
  - {put: c/pair, share: 0.3, bytes: 8000, keys: 5000}
  - {put: c/pair2, share: 0.2, bytes: 8000, keys: 3000, firstKey: 700}
  - {put: c/in, share: 0.3, bytes: 8000, keys: 2000}
  - {work: c/work, to: result, clients: 3, fails: 0.2, abandons: 0.3}
""" + "".join(f"  - {{take: c/{port}}}\n" for port in ("b", "both", "late", "out", "failed"))


def case() -> Verdict:
    args = options(rate=1500)
    with Cluster(3, "256m", faults=True) as c:
        c.deploy("c", BODY)
        bench = c.start("bench", c.file("load.yaml", LOAD), "--rate", args.rate, "--warmup", "4s", "--duration", "30s")
        for server in range(c.size):
            time.sleep(6)
            c.interrupt("kill", server, 0.5)
            c.await_health()
        report = json.loads(finish(bench).out.splitlines()[-1])
        c.explain_deaths()
        idle = [entry for entry in report.pop("entries") if not entry["putsPerSecond"] + entry["takesPerSecond"]]
        clean = report["drained"] and not any(map(report.get, ("violations", "undecided", "errors")))
        return clean and not idle and not c.dead(), f"{report} {idle}"


if __name__ == "__main__":
    run(case)
