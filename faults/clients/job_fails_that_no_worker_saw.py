#!/usr/bin/env python3
"""With two tries or more, workers that never saw a job cost it one try at most (docs/clients.md, "Workers"). So a
sound job that only waits for its workers must leave by `out`.

A fifo lies between `work` and the workers. The job has three tries of 2 s.
--way late: the job is put 8 s before the first worker starts.
--way rename: a worker has served the port, a change renames that, and the worker comes back 8 s later.
With --control a worker has been at the port before, and there is no change, so only the 8 s without a worker are
left.
"""

import time

from harness import services
from harness.cluster import Cluster, Verdict, finish, options, run, say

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


def body(port: str) -> str:
    jobs = 'jobs<"", "2s", 3, 100>(in, given, result, out, failed)'
    return f"(in, {port}, result, out, failed) {{ {jobs} fifo<100>(given, {port}) }}"


def case() -> Verdict:
    chosen = options(way=("late", "rename"), control=False)
    with Cluster(3, "256m") as c:
        c.deploy("w", body(port := "work"))
        words = services.command(c, "python", WORKER)
        if chosen.control or chosen.way == "rename":
            earlier = services.start(c, words, "w/work")
            services.hear(earlier)
            c.put("w/in", "early", 1, "first").check()
            c.take("w/out", "early", 1).check()
            services.tell(earlier)
            finish(earlier, 30).check()
        if chosen.way == "rename" and not chosen.control:
            c.try_deploy("w", body(port := "tasks"), "--yes").check()
        c.put("w/in", "shop", 1, "sound").check()
        time.sleep(8)
        worker = services.start(c, words, f"w/{port}")
        services.hear(worker)
        done = c.take("w/out", "audit", 1, timeoutMs=8000)
        failed = c.take("w/failed", "audit", 1, timeoutMs=500)
        services.tell(worker)
        say("the handler ran:", runs := finish(worker, 30).err.splitlines())
    return (
        done.ok and not failed.ok,
        f"out: {done.value}; failed: {failed.value}; then its handler ran {len(runs)} times",
    )


if __name__ == "__main__":
    run(case)
