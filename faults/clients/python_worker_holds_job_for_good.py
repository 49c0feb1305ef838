#!/usr/bin/env python3
"""A worker reports what its handler throws, and a job that always fails leaves by `failed` (docs/clients.md).

The handler raises an exception whose `str()` raises, since its `__str__` returns a number. It has ended, so the job
must fail after two tries, the next job of its key must run, and `close()` must return.
--way thread: instead, the process can start no thread for 3 s, just as the job comes. With --control neither
happens.
"""

from harness import services
from harness.cluster import Cluster, Verdict, options, run, say

WORKER = """
import resource, sys, threading, time, tidelock

class HttpError(Exception):
    def __str__(self):
        return self.args[0]

def handle(job):
    if job.value["n"] == 1:
        raise HttpError(503 if sys.argv[1] == "str" else "503")
    return "ok"

with tidelock.connect() as cluster:
    worker = cluster.worker("w/work", "w/result", handle, concurrency=2)
    if sys.argv[1] == "thread":
        threading.stack_size(1 << 30)
        resource.setrlimit(resource.RLIMIT_AS, (int(open("/proc/self/statm").read().split()[0]) * 4096 + (1 << 29), -1))
    print("working")
    time.sleep(3)
    resource.setrlimit(resource.RLIMIT_AS, (-1, -1))
    input()
    worker.close()
"""


def case() -> Verdict:
    chosen = options(way=("str", "thread"), control=False)
    with Cluster(1, "256m") as c:
        c.deploy(
            "w", '(in, work, result, out, failed) { jobs<"value.id", "2s", 2, 1000>(in, work, result, out, failed) }'
        )
        worker = services.start(c, services.command(c, "python", WORKER), "" if chosen.control else chosen.way)
        services.hear(worker)
        for n in 1, 2:
            c.put("w/in", "shop", n, {"id": "A", "n": n}).check()
        failed = c.take("w/failed", "audit", 1, timeoutMs=20_000)
        second = c.take("w/out", "audit", 1, timeoutMs=3000)
        say(c.cli("inspect", "w", "--key", "A").text)
        say("status --check exits with", c.cli("status", "--check").code)
        services.tell(worker)
        closed = services.finish_or_none(worker, 8) is not None
    return (
        failed.ok and second.ok and closed,
        f"failed: {failed}; the key's next job: {second}; close() returns: {closed}",
    )


if __name__ == "__main__":
    run(case)
