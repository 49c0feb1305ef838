#!/usr/bin/env python3
"""However short its timeout, a take is not refused beside a job that may be given, on whichever shard that is.

A `jobs` has its ports at three sites. One client puts a job, and after the acknowledgement takes from `work` with a
timeout of 0. It reports a result, and after that acknowledgement takes from `out` likewise. With `--shape join` it
fills a group and takes it. Nothing else runs, and no server fails. With --control it waits 0.3 s before each take.
"""

import time
from collections import Counter

from harness.cluster import Answer, Verdict, now, options, run
from harness.sites import Client, Sites, pins

ARGS = options(control=False, shape=("jobs", "join"))
JOBS = '(in, work, result, out, failed) { jobs<"", "60s", 3, 100>(in, work, result, out, failed) }'
JOIN = '(in, result, out, late) { sync(in, j[1]) sync(result, j[2]) join<"value", "60s", 100>(j[1..2], out, late) }'


def case() -> Verdict:
    with Sites("--rtt", "a-b=4ms,a-c=40ms,b-c=20ms") as cluster:
        is_jobs = ARGS.shape == "jobs"
        cluster.deploy("j", JOBS if is_jobs else JOIN, pins(a="out", b="result" + " work" * is_jobs, c="in"))
        servers = {"in": 2, "work": 1, "result": 1, "out": 0}
        clients = {port: Client(cluster, f"j/{port}", "c", via) for port, via in servers.items()}
        refused: Counter[str] = Counter()

        def take(port: str) -> Answer:
            time.sleep(0.3 * ARGS.control)
            if (answer := clients[port].take(0)).outcome == "refused":
                refused[port] += 1
                answer = clients[port].take(20)
            return answer.check()

        rounds, end = 0, now() + 20
        while now() < end:
            rounds += 1
            clients["in"].put(rounds, 20).check()
            result = {"ticket": take("work").value["ticket"], "value": 1} if is_jobs else rounds
            clients["result"].put(result, 20).check()
            take("out")
    return not refused, f"takes refused beside an acknowledged item, in {rounds} rounds: {dict(refused)}"


run(case)
