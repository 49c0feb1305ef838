#!/usr/bin/env python3
"""An attempt that "still lies in a buffer on its way to the workers keeps its lease" (docs/language.md), and a key's
jobs run one at a time.

An xrouter spreads the work over two fifos, each with its own library worker. Both have been there. They are away
for
--away seconds, and one job with a lease of 1 s is put meanwhile. It must lie in a fifo once, and run once.
With --control there is one fifo and no router."""

import time

from harness import services
from harness.cluster import Cluster, Verdict, finish, options, run, say

WORKER = """
import sys, time, tidelock

def handle(job):
    print("begin", job.value, "attempt", job.attempt, file=sys.stderr)
    if job.value == "flaky" and job.attempt <= 2 and not seen:
        seen.append(1)
        raise RuntimeError("once")
    return "ok"

seen = []
with tidelock.connect() as cluster:
    workers = [cluster.worker(port, "w/result", handle) for port in sys.argv[1:]]
    time.sleep(1)
    print("working")
    input()
    for worker in workers:
        worker.close()
"""


def case() -> Verdict:
    args = options(away=8.0, places=100, control=False)
    jobs = 'jobs<"value", "1s", 2, 100>(in, given, result, out, failed)'
    ports = ["a"] if args.control else ["a", "b"]
    k = args.places
    way = f"fifo<{k}>(given, a)" if args.control else f"xrouter(given, x, y) fifo<{k}>(x, a) fifo<{k}>(y, b)"
    with Cluster(1, "256m") as c:
        c.deploy("w", f"(in, {', '.join(ports)}, result, out, failed) {{ {jobs} {way} }}")
        words = services.command(c, "python", WORKER)
        worker = services.start(c, words, *(f"w/{port}" for port in ports))
        services.hear(worker)
        services.tell(worker)
        finish(worker, 30).check()
        c.put("w/in", "shop", 1, "sound").check()
        time.sleep(args.away)
        say(c.cli("inspect", "w").text)
        worker = services.start(c, words, *(f"w/{port}" for port in ports))
        services.hear(worker)
        done = c.take("w/out", "audit", 1, timeoutMs=8000)
        time.sleep(1)
        services.tell(worker)
        runs = finish(worker, 30).err.splitlines()
    return done.ok and runs == ["begin sound attempt 1"], f"out: {done.value}; the handler ran: {runs}"


if __name__ == "__main__":
    run(case)
