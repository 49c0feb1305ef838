#!/usr/bin/env python3
"""Each job leaves exactly once, by `failed` after its tries if no worker can get it (docs/language.md), and then its
key's next job runs.

The first job of a key has two tries of 1 s, and cannot get to the library's worker, which waits all the time.
--way branch: an expression on an audit branch beside `work` fails on it. --way cell: a filter behind a cell drops
it.
With --control that expression or filter lies directly on the way, where the job fails as it should.
"""

from harness import services
from harness.cluster import Cluster, Verdict, options, run, say

JOBS = 'jobs<"value.id", "1s", 2, 100>(in, given, result, out, failed)'
WAYS = {
    "branch": 'sync(given, work) filter<"value.job.tonnes > 20">(given, heavy) fifo<99>(heavy, audit)',
    "cell": 'syncfifo1(given, m) filter<"has(value.job.tonnes)">(m, n) sync(n, work) fifo<99>(n, audit)',
}
CONTROLS = {
    "branch": 'filter<"value.job.tonnes > 20">(given, m) sync(m, work) fifo<99>(m, audit)',
    "cell": 'fifo1(given, m) filter<"has(value.job.tonnes)">(m, n) sync(n, work) fifo<99>(n, audit)',
}
WORKER = """
import tidelock
with tidelock.connect() as cluster:
    worker = cluster.worker("w/work", "w/result", lambda job: "ok")
    print("working")
    worker.wait()
"""


def case() -> Verdict:
    chosen = options(way=tuple(WAYS), control=False, seconds=20)
    way = (CONTROLS if chosen.control else WAYS)[chosen.way]
    with Cluster(1, "256m") as c:
        c.deploy("w", f"(in, work, result, out, failed, audit) {{ {JOBS} {way} }}", parts="import reo.syncfifo1;")
        services.hear(services.start(c, services.command(c, "python", WORKER)))
        c.put("w/in", "shop", 1, {"id": "warm", "tonnes": 30}).check()
        c.take("w/out", "audit", 1).check()
        c.put("w/in", "shop", 2, {"id": "A"}).check()
        c.put("w/in", "shop", 3, {"id": "A", "tonnes": 30}).check()
        failed = c.take("w/failed", "audit", 1, timeoutMs=1000 * chosen.seconds)
        second = c.take("w/out", "audit", 2, timeoutMs=3000)
        letters = c.call("dead-list", {"connector": "w"}).body.get("letters", [])
        say(c.cli("inspect", "w", "--key", "A").text)
        say("status --check exits with", c.cli("status", "--check").code)
    return (
        failed.ok and second.ok,
        f"failed: {failed.value}; the key's next job: {second.value}; {len(letters)} dead letters",
    )


if __name__ == "__main__":
    run(case)
