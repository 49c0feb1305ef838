#!/usr/bin/env python3
"""Each job leaves exactly once, also if a fifo lies between `work` and its port, and the worker is restarted.

One worker with 20 handlers of 0.2 s keeps up easily with leases of 2 s. It is away for 3 s while 40 jobs come. All
must then leave, by `out` or `failed`. With `--control` it is never away.
"""

import time

from harness import services
from harness.cluster import Cluster, Verdict, options, run, say

BODY = '(in, work, result, out) { jobs<"", "2s", 3, 1000>(in, w, result, o, o) fifo<50>(w, work) fifo<99>(o, out) }'
WORKER = """
import time, tidelock
def handle(job):
    print(job.value, flush=True)
    time.sleep(0.2)
    return 1
with tidelock.connect() as cluster:
    worker = cluster.worker("w/work", "w/result", handle, concurrency=20)
    print("ready", flush=True)
    worker.wait()
"""
JOBS = 40


def case() -> Verdict:
    control = options(control=False).control
    with Cluster(1, "400m") as c:
        c.deploy("w", BODY)
        words = services.command(c, "python", WORKER)
        worker = services.start(c, words)
        services.hear(worker)
        c.put("w/in", "first", 1, -1).check()
        c.take("w/out", "first", 1).check()
        if not control:
            worker.kill()
            time.sleep(1)
        c.call("put", {"port": "w/in", "client": "shop", "seq": 1, "values": list(range(JOBS))}).check()
        if not control:
            time.sleep(3)
            worker = services.start(c, words)
        time.sleep(5 if control else 40)
        left = c.drain("w/out")[0]
        worker.kill()
        runs = len(worker.stdout.read().split()) if worker.stdout else 0
        say(c.cli("status", "--check").text.splitlines()[0])
    done = sum("value" in end for end in left)
    return len(left) == JOBS, f"{len(left)} of {JOBS} jobs left, {done} of them done, after {runs} runs of the handler"


run(case)
