#!/usr/bin/env python3
"""A writer and a reader send batches over HTTP, with short timeouts, while each server fails in turn. Both repeat
from their first unknown outcome. The reader must get just the items whose puts completed, once and in order."""

import random
import threading
import time
from collections.abc import Callable

from harness.cluster import Cluster, Json, Verdict, background, options, require, run

SHAPES = {"queue": "fifo<3000>(in, out)", "cut": "sync(in, out)"}


def send(cluster: Cluster, method: str, port: str, ended: Callable[[], bool]) -> list[Json]:
    """Gives every outcome. It stops once all are settled, and a reader only after a batch that got nothing."""
    settled: list[Json] = []
    sent = 0
    while True:
        ending, done = ended(), len(settled)
        count = max(sent - done, random.randint(1, 1000))
        sent = done + count
        batch: Json = {"values": list(range(done + 1, sent + 1))} if method == "put" else {"count": count}
        name = {"port": port, "client": "c", "seq": done + 1, "done": done, "timeoutMs": 1000 if ending else 100}
        answer = cluster.call(method, name | batch, random.randrange(cluster.size), 3)
        require(answer.status in (0, 200, 207, 503), answer)
        for entry in answer.body.get("outcomes", []):
            if entry["outcome"] == "unknown":
                break
            settled.append(entry)
        got_nothing = all(entry["outcome"] == "refused" for entry in settled[done:])
        if ending and len(settled) == sent and (method == "put" or got_nothing):
            return settled
        time.sleep(0.01)


def case() -> Verdict:
    chosen = options(shape=tuple(SHAPES), fault=("kill", "pause", "cut"))
    with Cluster(faults=True) as cluster:
        rules = "[{nodes: in, site: a}, {nodes: out, site: b}]"
        cluster.deploy("c", f"(in, out) {{ {SHAPES[chosen.shape]} }}", rules)
        over = threading.Event()
        puts = background(lambda: send(cluster, "put", "c/in", over.is_set))
        takes = background(lambda: send(cluster, "take", "c/out", puts.done))
        for server in range(cluster.size):
            time.sleep(2)
            cluster.interrupt(chosen.fault, server, 3)
            cluster.await_health()
        over.set()
        put = [entry["seq"] for entry in puts.result(60) if entry["outcome"] == "completed"]
        taken = [entry["value"] for entry in takes.result(60) if entry["outcome"] == "completed"]
        require(put, "no put completed")
        return put == taken, f"{len(put)} puts completed, and {len(taken)} items were taken"


run(case)
