#!/usr/bin/env python3
"""No key's backlog delays another (J3), and a stuck item delays no other client (S6): a job does not wait behind
another key's long handler while a second worker is idle.

Two Python workers with one handler each wait behind a partitioned `jobs` and a `lossy`. A long job and a short one
are put together, to different partitions. The short one must be done within 20 s, four leases, while the long one
runs.
With --control the connector has no partitions."""

import sys
import time

from harness import services
from harness.cluster import Cluster, Verdict, options, require, run, until
from harness.partitions import PARTITIONS, key_of

sys.path.insert(0, "clients/python/src")
import tidelock  # type: ignore[import]  # noqa: E402

WORKER = """
import os, sys, time, tidelock
def handle(job):
    open(sys.argv[1] + "/began-" + job.value["name"], "w").close()
    while job.value["name"].startswith("long") and not os.path.exists(sys.argv[1] + "/end-" + job.value["name"]):
        time.sleep(0.05)
with tidelock.connect() as cluster:
    worker = cluster.worker("q/work", "q/result", handle)
    print("up")
    worker.wait()
"""
JOBS = """(in, work, result, out, failed) {
  jobs<"value.id", "5s", 3, 99>(in, given, result, out, failed)
  lossy(given, work)
}"""


def case() -> Verdict:
    args = options(control=False)
    with Cluster(1, "300m") as c:
        c.try_deploy("q", JOBS, *([] if args.control else ["--partitions", PARTITIONS, "--key", "id"])).check()
        for _ in range(2):
            require(
                services.hear(services.start(c, services.command(c, "python", WORKER), c.root)) == "up", "no worker"
            )
        with tidelock.connect(c.servers[0].address) as cluster:
            writer = cluster.writer("q/in")
            for turn in range(4):
                time.sleep(2)
                writer.put({"id": key_of(turn), "name": f"long{turn}"})
                writer.put({"id": key_of((turn + 1) % 4), "name": f"short{turn}"})
                require(until((c.root / f"began-long{turn}").exists, 30), "the long job did not begin")
                in_time = until((c.root / f"began-short{turn}").exists, 20)
                (c.root / f"end-long{turn}").touch()
                if not in_time:
                    after = until((c.root / f"began-short{turn}").exists, 3)
                    return (
                        False,
                        f"the short job waited 20 s beside an idle worker; it began once the long one ended: {after}",
                    )
    return True, "each short job was done beside the long one"


if __name__ == "__main__":
    run(case)
