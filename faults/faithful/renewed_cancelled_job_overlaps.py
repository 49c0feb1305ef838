#!/usr/bin/env python3
"""After a cancel "a key's handlers still run one at a time" (docs/language.md): the next job is given only once the
cancelled attempt has been reported, or its lease has run out (decision 15). An accepted `extend` starts a lease
afresh.

A fifo lies before `result`, so no `extend` is refused. The healthy worker renews its lease of 2 s all the time, and
looks at `job.cancelled` every 20 ms. The first job takes 6 s. It is cancelled, and its key is put again.
With --control there is no fifo."""

from harness import services
from harness.cluster import Cluster, Verdict, options, require, run

WORKER = """
import os, time, tidelock

def pack(job):
    os.write(1, f"begin {job.value['label']}\\n".encode())
    end = time.monotonic() + job.value["seconds"]
    while time.monotonic() < end and not job.cancelled:
        time.sleep(0.02)
    os.write(1, f"{'stop' if job.cancelled else 'write'} {job.value['label']}\\n".encode())

with tidelock.connect() as cluster:
    cluster.worker("pack/work", "pack/result", pack, concurrency=4).wait()
"""


def case() -> Verdict:
    args = options(control=False)
    jobs = 'cancellablejobs<"value.id", "2s", 3, 1000>(in, work, told, out, failed, cancel, cancelled)'
    way = "sync(result, told)" if args.control else "fifo<100>(result, told)"
    with Cluster(1, heap="400m") as c:
        c.deploy("pack", f"(in, work, result, out, failed, cancel, cancelled) {{ {jobs} {way} }}")
        worker = services.start(c, services.command(c, "python", WORKER))
        c.put("pack/in", "shop", 1, {"id": "A", "label": "old", "seconds": 6}).check()
        require(services.hear(worker) == "begin old", "the first job did not begin")
        c.put("pack/cancel", "shop", 1, "A").check()
        c.put("pack/in", "shop", 2, {"id": "A", "label": "new", "seconds": 0}).check()
        events = [services.hear(worker) for _ in range(3)]
    return events[-1] == "write new", f"after the first job began: {', '.join(events)}"


if __name__ == "__main__":
    run(case)
