#!/usr/bin/env python3
"""After a cancel "a key's handlers still run one at a time", and an attempt that lies in a buffer keeps its lease
(docs/language.md, decisions 14 and 15).

A fifo lies behind `work`, and an audit reads copies. A library worker has been there, and is away for 9 s.
Meanwhile a job is put, cancelled, and its key put again. The lease is 6 s. The old job's handler takes 1 s, and
looks at `job.cancelled` every 20 ms. With --control nobody reads the audit."""

import time

from harness import services
from harness.cluster import Cluster, Verdict, options, run

BODY = """(in, work, audit, result, out, failed, cancel, cancelled) {
  cancellablejobs<"value.id", "6s", 3, 1000>(in, given, result, out, failed, cancel, cancelled)
  fifo<100>(given, work) fifo<100>(given, audit)
}"""
WORKER = """
import os, time, tidelock

def pack(job):
    os.write(2, f"begin {job.value['label']}\\n".encode())
    end = time.monotonic() + job.value["seconds"]
    while time.monotonic() < end and not job.cancelled:
        time.sleep(0.02)
    os.write(2, f"{'stop' if job.cancelled else 'write'} {job.value['label']}\\n".encode())

with tidelock.connect() as cluster:
    worker = cluster.worker("pack/work", "pack/result", pack, concurrency=4)
    time.sleep(4)
    worker.close()
"""


def case() -> Verdict:
    args = options(control=False)
    with Cluster(1, heap="400m") as c:
        c.deploy("pack", BODY)
        if not args.control:
            c.start("take", "pack/audit", "--client", "auditor", "--count", 1000)
        services.execute(c, "python", WORKER).check()
        c.put("pack/in", "shop", 1, {"id": "A", "label": "old", "seconds": 1}).check()
        time.sleep(2)
        c.put("pack/cancel", "shop", 1, "A").check()
        c.put("pack/in", "shop", 2, {"id": "A", "label": "new", "seconds": 0}).check()
        time.sleep(7)
        events = services.execute(c, "python", WORKER).check().err.splitlines()
    return events[-2:] == ["begin new", "write new"], ", ".join(events)


if __name__ == "__main__":
    run(case)
