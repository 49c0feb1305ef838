#!/usr/bin/env python3
"""`deploy --partitions` refuses a connector that would mean something else, or else each job leaves once.

The results of a `jobs` are also copied to an audit queue. Their port is then routed by the worker's name, and not by
the ticket, so other partitions take them for past tickets. With --control nothing copies them."""

from harness.cluster import Cluster, Verdict, options, run
from harness.services import execute

JOBS = 'jobs<"", "2s", 3, 100>(in, work, result, out, failed)'
SERVICE = """
import time, tidelock
cluster, runs, done = tidelock.connect(), [], 0
for number in range(12):
    cluster.writer("q/in", f"w{number}").put(number)
worker = cluster.worker("q/work", "q/report", runs.append, concurrency=8)
time.sleep(8)
reader = cluster.reader("q/out", "r")
while isinstance(reader.take(1), tidelock.Completed):
    done += 1
print(len(runs), done)
cluster.close()"""


def case() -> Verdict:
    audit, copy = ("", "") if options(control=False).control else (", audit", "fifo<1000>(report, audit)")
    with Cluster(1) as c:
        body = f"(in, work, report, out, failed{audit}) {{ {JOBS} sync(report, result) {copy} }}"
        if (deploy := c.try_deploy("q", body, "--partitions", 4)).code:
            return bool(audit) and "--independent" in deploy.text, deploy.last_line
        runs, done = map(int, execute(c, "python", SERVICE).check().out.split())
    return done == 12, f"handlers succeeded {runs} times, and {done} of 12 jobs left by out"


if __name__ == "__main__":
    run(case)
