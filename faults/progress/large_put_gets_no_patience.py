#!/usr/bin/env python3
"""Across shards, patience helps a put that needs two partners, whatever the size of its item.

A put at `both` passes a filter and needs two `fifo1`s, each of which has a rival writer. Their reader takes from them
in turn. There is no fault. Each of six puts of 900 KB must complete within 20 s. With --control they have 200 KB.
"""

import threading
import time
from functools import partial

from harness.cluster import Cluster, Verdict, background, now, options, run
from harness.sites import Client, pins

BODY = """(both, in1, in2, out1, out2) { filter<"value.n > 0">(both, f)
  sync(f, m) sync(f, n) sync(in1, m) sync(in2, n) fifo1(m, out1) fifo1(n, out2) }"""


def case() -> Verdict:
    args = options(control=False)
    value = {"n": 1, "pad": "x" * (200_000 if args.control else 900_000)}
    stop = threading.Event()
    served: list[float] = []
    with Cluster(3) as cluster:
        cluster.deploy("c", BODY, pins(a="both n in2", b="m in1", c="out1 out2"))

        def write(port: str) -> None:
            client = Client(cluster, port, "rival", 0)
            while not stop.is_set() and client.put(1, 30).ok:
                served.append(now())

        def read() -> None:
            clients = [Client(cluster, f"c/out{number}", "reader", 0) for number in (1, 2)]
            while not stop.is_set():
                for client in clients:
                    time.sleep(0.1)
                    client.take(0.1)

        background(read)
        for port in "c/in1", "c/in2":
            background(partial(write, port))
        for seq in range(1, 7):
            time.sleep(1)
            began, put = now(), cluster.put("c/both", "patient", seq, value, timeoutMs=20_000)
            if not put.ok:
                break
        stop.set()
    passed = sum(began < at < put.at for at in served)
    return put.ok, f"put {seq} was {put.outcome} after {put.at - began:.1f} s, in which {passed} rival puts completed"


run(case)
