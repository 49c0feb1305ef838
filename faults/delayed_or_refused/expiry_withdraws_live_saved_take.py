#!/usr/bin/env python3
"""A `lossy` loses no item for which a live client's take is saved (docs/promises.md, Waiting).

A library's worker tries a new version of a handler on copies of the jobs, behind a `lossy`, and reports to a queue of
its own. It is healthy and idle. The real worker lets the first lease of a job run out, and takes the second attempt.
The trial worker must get both. With `--control` the real worker ends the first attempt with an error.
"""

import time

from harness import services
from harness.cluster import Cluster, Verdict, options, run

BODY = """(in, work, result, out, failed, copy, report, reports) {
  jobs<"", "2s", 2, 10>(in, x, result, out, failed) sync(x, work) lossy(x, copy) fifo<10>(report, reports)
}"""
WORKER = """import tidelock
worker = tidelock.connect().worker("j/copy", "j/report", lambda job: job.attempt, concurrency=4)
input("ready\\n")"""


def case() -> Verdict:
    control = options(control=False).control
    with Cluster(heap="512m") as c:
        c.deploy("j", BODY)
        services.hear(services.start(c, services.command(c, "python", WORKER)))
        time.sleep(1)
        c.put("j/in", "w", 1, 1).check()
        first = c.take("j/work", "real", 1).check().value
        if control:
            time.sleep(1)
            c.put("j/result", "real", 1, {"ticket": first["ticket"], "error": "no"}).check()
        c.take("j/work", "real", 2).check()
        copies = [report["value"] for report in c.drain("j/reports")[0] if "value" in report]
    return copies == [1, 2], f"the trial worker got copies of attempts {copies}"


run(case)
