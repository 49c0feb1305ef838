#!/usr/bin/env python3
"""Jobs of one key "run one at a time", so an order that is cancelled and put again ends with the second one's effect.

The worker is healthy, and its handler looks at `job.cancelled` every 20 ms. The first job writes after 4 s unless
it knows of the cancel, and the second at once. The lease is the manual's 30 s. The second must not begin while the
first runs on unaware. With --control nothing is cancelled."""

from harness import services
from harness.cluster import Cluster, Verdict, options, require, run

CONNECTOR = """import reo.cancellablejobs;
pack(in, work, result, out, failed, cancel, cancelled) {
  cancellablejobs<"value.id", "30s", 3, 1000>(in, work, result, out, failed, cancel, cancelled)
}"""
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
    with Cluster(1, heap="400m") as c:
        c.cli("deploy", c.file("pack.treo", CONNECTOR)).check()
        worker = services.start(c, services.command(c, "python", WORKER))
        c.put("pack/in", "shop", 1, {"id": "A", "label": "old", "seconds": 4}).check()
        require(services.hear(worker) == "begin old", "the first job did not begin")
        if not args.control:
            c.put("pack/cancel", "shop", 1, "A").check()
        c.put("pack/in", "shop", 2, {"id": "A", "label": "new", "seconds": 0}).check()
        events = [services.hear(worker) for _ in range(3)]
    return events[-1] == "write new", f"after the first job began: {', '.join(events)}"


if __name__ == "__main__":
    run(case)
