#!/usr/bin/env python3
"""After one follower has stood still, and lost its heavy readers to the other, the two share them again."""

import json
import time

from harness.cluster import Cluster, Verdict, finish, require, run, until

PORTS = [f"out{number}" for number in range(4)]
BODY = f"(in, {', '.join(PORTS)}) {{ {' '.join(f'sync(in, {port})' for port in PORTS)} }}"
LOAD = """deploy: [{name: c, connector: c.treo}]
load:
  - {put: c/in, share: 1, bytes: 4000}
""" + "".join(f"  - {{take: c/{port}}}\n" for port in PORTS)
RATE = 1200


def case() -> Verdict:
    with Cluster(3, "512m", faults=True) as c:
        c.cli("balancer", "off").check()
        c.deploy("c", BODY)
        leader = c.leader("c")
        slow, other = c.others(leader)

        def readers_at(server: int) -> int:
            before = c.metric("stream_sent_bytes", server)
            time.sleep(1)
            return round((c.metric("stream_sent_bytes", server) - before) / (RATE * 4000))

        bench = c.start("bench", c.file("load.yaml", LOAD), "--rate", RATE, "--warmup", "2s", "--duration", "45s")
        require(until(lambda: readers_at(slow) == readers_at(other) == 2, 12), "the followers do not share the readers")
        c.fail("pause", slow)
        require(until(lambda: readers_at(other) == 4, 8), "the other follower did not take all readers")
        c.heal()
        shared = until(lambda: readers_at(slow) == readers_at(other) == 2, 22)
        figure = f"the followers feed {readers_at(slow)} and {readers_at(other)}, and the leader {readers_at(leader)}"
        report = json.loads(finish(bench).out.splitlines()[-1])
        return shared and not report["violations"], f"{figure}; delivery's p99 is {report['deliveryP99Ms']} ms"


run(case)
