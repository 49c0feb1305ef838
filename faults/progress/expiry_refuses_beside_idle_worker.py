#!/usr/bin/env python3
"""However short its timeout, a request is not refused while partners that were waiting for it stay free (docs/api.md).

Each job needs a put at `permit` to reach `work`, where a healthy worker has 50 takes waiting. Jobs are always there.
In a second `jobs` of the connector, with a `fifo` before its own port, one job's lease keeps running out.
Every permit, with a timeout of 0, must complete. With `--control` the second buffer stays empty.
"""

import time

from harness import services
from harness.cluster import Cluster, Verdict, options, run

BODY = """(in, work, result, out, failed, permit, in2, work2, result2, out2, failed2) {
  jobs<"", "30s", 2, 1000>(in, x, result, out, failed) sync(x, work) syncdrain(x, permit)
  jobs<"", "300ms", 100, 10>(in2, y, result2, out2, failed2) fifo<1000>(y, work2)
}"""
WORKER = """import tidelock
worker = tidelock.connect().worker("j/work", "j/result", lambda job: 1, concurrency=50)
input("ready\\n")"""
PERMITS = 150


def case() -> Verdict:
    control = options(control=False).control
    with Cluster(1, "512m") as c:
        c.deploy("j", BODY)
        services.hear(services.start(c, services.command(c, "python", WORKER)))
        for job in range(1, 2 * PERMITS):
            c.put("j/in", "w", job, job).check()
        time.sleep(1)
        if not control:
            c.put("j/in2", "w", 1, 1).check()
        refused = 0
        for seq in range(1, PERMITS + 1):
            refused += c.put("j/permit", "p", seq, 1, timeoutMs=0).outcome == "refused"
            time.sleep(0.02)
    return not refused, f"{refused} of {PERMITS} permits were refused"


run(case)
