#!/usr/bin/env python3
"""Whatever one connector's clients do within the limits, other connectors go on (promise 6).

A server has a disk of 500 MB. A worker fails up to 1,200 jobs with errors of 500 KB, to be retried in an hour. It may
be held back, but a plain queue must then still pass 100 MB. With `--control` the same bytes are put as jobs. Needs root
and loop devices.
"""

import shutil

from harness import volumes
from harness.cluster import QUEUE, Verdict, options, run, say

JOBS = '(in, work, result, out, failed) { jobs<"", "1h", 3, 10000>(in, work, result, out, failed) }'
LARGE = "x" * 500_000


def case() -> Verdict:
    args = options(control=False)
    with volumes.lone_server(500) as (c, volume):
        c.deploy("j", JOBS)
        c.deploy("q", QUEUE)
        for seq in range(1, 1201):
            more = {"done": seq - 1, "timeoutMs": 8000}
            answer = c.put("j/in", "writer", seq, LARGE if args.control else seq, **more)
            if answer.ok and not args.control and (answer := c.take("j/work", "worker", seq, **more)).ok:
                report = {"ticket": answer.value["ticket"], "error": LARGE, "retryMs": 3_600_000}
                answer = c.put("j/result", "worker", seq, report, **more)
            if not answer.ok:
                break
        say(f"job {seq}: {answer}; {shutil.disk_usage(volume).free >> 20} MiB free")
        for seq in range(1, 201):
            more = {"done": seq - 1, "timeoutMs": 20_000}
            answer = c.put("q/in", "writer", seq, LARGE, **more)
            if not answer.ok or not (answer := c.take("q/out", "reader", seq, **more)).ok:
                say(c.cli("status").text[:900])
                return (
                    False,
                    f"with {shutil.disk_usage(volume).free >> 20} MiB free, the queue's item {seq} got {answer}",
                )
    return True, "the queue passed 100 MB"


run(case)
