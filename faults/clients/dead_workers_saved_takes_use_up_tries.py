#!/usr/bin/env python3
"""A worker that never saw a job costs it one try at most (docs/clients.md, Workers).

Jobs have a lease of 2 s and three tries. They go to the workers at `work` if one is idle, and otherwise to those at
`spare`, so takes at `work` are saved. The machine of the leader and of an idle worker dies. A job that is put 2 s later
must be done by the spare worker. With `--control` the worker is frozen, and the leader stays.
"""

import signal
import time

from harness.cluster import Cluster, Verdict, options, run
from harness.services import command, hear, start

JOBS = """(in, work, spare, result, out) {
  jobs<"", "2s", 3, 100>(in, job, result, out, out)
  lossy(job, work) lossy(job, spare)
  prioritymerger(work, spare, given) syncdrain(job, given)
}"""
SERVICE = """
import sys, tidelock
worker = tidelock.connect().worker(sys.argv[1], "j/result", lambda job: job.value, concurrency=8)
print("ready")
worker.wait()"""


def case() -> Verdict:
    args = options(control=False)
    with Cluster(3, "400m") as c:
        c.await_health()
        c.deploy("j", JOBS, c.site_of(0))
        leader = c.leader("j")
        via = c.others(leader)[0]
        words = command(c, "python", SERVICE)
        hear(first := start(c, words, "j/work"))
        hear(start(c, words, "j/spare"))
        time.sleep(1)
        first.send_signal(signal.SIGSTOP)
        if not args.control:
            c.stop(leader, "kill")
            first.kill()
        time.sleep(2)
        c.put("j/in", "w", 1, "job", via).check()
        ended = c.take("j/out", "r", 1, via).check().value
    return "value" in ended, f"the job left as {ended}"


run(case)
