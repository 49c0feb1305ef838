"""A job that a handler postpones with RetryLater must not run again before that delay ("Nothing is ever early").

The Python handler asks for 2^29 s, as a doubling backoff would, which is over the 3650 days that `retryMs` allows.
With `--control` it asks for 2^28 s, which is under.
"""

import importlib
import sys
import time
from typing import Any

from harness.cluster import Cluster, Verdict, options, require, run, say, until

sys.path.insert(0, "clients/python/src")
tidelock = importlib.import_module("tidelock")


def case() -> Verdict:
    delay = 2 ** (28 if options(control=False).control else 29)
    runs: list[int] = []

    def handler(job: Any) -> None:
        runs.append(job.attempt)
        raise tidelock.RetryLater("busy", delay=delay)

    with Cluster(1, "400m") as cluster:
        cluster.deploy("w", '(in, work, result, out, failed) { jobs<"", "30s", 5, 10>(in, work, result, out, failed) }')
        cluster.put("w/in", "a", 1, 1).check()
        with tidelock.connect(cluster.servers[0].address) as client:
            worker = client.worker("w/work", "w/result", handler, concurrency=1)
            require(until(lambda: runs, 20), "the job never ran")
            time.sleep(3)
            worker.close()
        say("failed:", cluster.take("w/failed", "a", 1, timeoutMs=500))
    return len(runs) == 1, f"{len(runs)} attempts within 3 s, with a delay of {delay} s"


run(case)
