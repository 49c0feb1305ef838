#!/usr/bin/env python3
"""No job leaves by `failed` for attempts that still lie in a buffer on their way to the workers (decision 14). Once a
take has confirmed, a port "that gets every attempt beside them only gives out copies" (docs/language.md).

Filters send light and heavy jobs to two fifos, and an audit reads a copy of all. The light jobs' library worker
runs. The heavy jobs' worker starts 8 s after its first job, which has three tries of 1 s.
With --control nobody reads the audit."""

import time

from harness import services
from harness.cluster import Cluster, Verdict, finish, options, run

BODY = """(in, light, heavy, audit, result, out, failed) {
  jobs<"", "1s", 3, 100>(in, given, result, out, failed)
  filter<"value.job < 20">(given, l) fifo<100>(l, light)
  filter<"value.job >= 20">(given, h) fifo<100>(h, heavy)
  fifo<100>(given, audit)
}"""
WORKER = """
import sys, tidelock

def handle(job):
    print(job.value, "attempt", job.attempt, file=sys.stderr)
    return "ok"

with tidelock.connect() as cluster:
    worker = cluster.worker(sys.argv[1], "w/result", handle)
    print("working")
    input()
    worker.close()
"""


def case() -> Verdict:
    args = options(control=False)
    with Cluster(1, "256m") as c:
        c.deploy("w", BODY)
        words = services.command(c, "python", WORKER)
        services.hear(services.start(c, words, "w/light"))
        if not args.control:
            c.start("take", "w/audit", "--client", "auditor", "--count", 1000)
        c.put("w/in", "shop", 1, 5).check()
        c.take("w/out", "shop", 1).check()
        time.sleep(3)
        c.put("w/in", "shop", 2, 30).check()
        time.sleep(8)
        services.hear(worker := services.start(c, words, "w/heavy"))
        done = c.take("w/out", "shop", 2, timeoutMs=5000)
        failed = c.take("w/failed", "shop", 1, timeoutMs=500)
        services.tell(worker)
        runs = finish(worker, 30).err.splitlines()
    return done.ok and not failed.ok, f"out: {done.value}; failed: {failed.value}; then its handler ran: {runs}"


if __name__ == "__main__":
    run(case)
