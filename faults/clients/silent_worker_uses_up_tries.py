#!/usr/bin/env python3
"""A job runs again if its worker dies or is cut off for a whole lease (docs/clients.md, Workers), and "the lease bounds
only how long a dead worker's jobs wait" (docs/patterns.md). So one worker that goes silent must not use up all the
tries of jobs that no handler has seen, while another worker is idle.

Two idle workers serve jobs with a lease of 3 s and three tries. One is frozen, as by a power cut or a cut link, and
then ten jobs a second come. With --control it is killed instead, which closes its connection.
With --alone there is no other worker, and one job comes at once."""

import os
import signal
import time
from contextlib import ExitStack

from harness.cluster import Cluster, Verdict, options, require, run, say
from harness.services import command, hear, start

JOBS = 100
# The frozen worker's takes can get jobs until the server closes its connection.
KEEPALIVE_SECONDS = 20
SERVICE = """
import sys, tidelock
worker = tidelock.connect().worker("j/work", "j/result", lambda job: job.value, concurrency=int(sys.argv[1]))
print("ready")
worker.wait()"""


def case() -> Verdict:
    args = options(lease=3.0, concurrency=200, control=False, alone=False)
    with Cluster(1) as c, ExitStack() as ending:
        ports = "(in, work, result, out, failed)"
        c.deploy("j", f'{ports} {{ jobs<"", "{round(args.lease * 1000)}ms", 3, 1000>{ports} }}')
        words = command(c, "python", SERVICE)
        workers = [start(c, words, args.concurrency, process_group=0) for _ in range(1 if args.alone else 2)]
        ending.callback(os.killpg, workers[0].pid, signal.SIGKILL)
        for worker in workers:
            hear(worker)
        time.sleep(1)
        os.killpg(workers[0].pid, signal.SIGKILL if args.control else signal.SIGSTOP)
        frozen_at = time.monotonic()
        if args.alone:
            c.put("j/in", "w", 1, 1).check()
            time.sleep(3 * args.lease + 3)
            return not (failed := c.drain("j/failed")[0]), f"the jobs that failed: {failed}"
        for number in range(1, JOBS + 1):
            time.sleep(0.1)
            c.put("j/in", "w", number, number).check()
        time.sleep(max(0, frozen_at + KEEPALIVE_SECONDS - time.monotonic()) + args.lease + 3)
        out, failed = c.drain("j/out")[0], c.drain("j/failed")[0]
        for turn in range(15):
            if len(out) + len(failed) < JOBS:
                out += c.drain("j/out", client=f"later{turn}")[0]
                failed += c.drain("j/failed", client=f"later{turn}")[0]
    require(len(out) + len(failed) == JOBS, f"{len(out) + len(failed)} of {JOBS} jobs left")
    say(*failed[:1])
    return not failed, f"{len(failed)} of {JOBS} jobs failed without reaching any handler"


if __name__ == "__main__":
    run(case)
