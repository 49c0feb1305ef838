#!/usr/bin/env python3
"""No request starves for good.

A put at `both` needs two `fifo1`s. Each has a rival writer, and a reader that takes every `--period` seconds, out of
step with the other. There is no fault. The put must complete within 30 s. `--control` has no rivals after the first.
The connector is on one shard, or with `--cut` on three.
"""

import time

from harness.cluster import Cluster, Verdict, background, now, options, run
from harness.sites import Client, pins

BODY = """(both, in1, in2, out1, out2) {
  sync(both, m) sync(both, n) sync(in1, m) sync(in2, n) fifo1(m, out1) fifo1(n, out2) }"""


def case() -> Verdict:
    args = options(period=0.2, patience="1s", cut=False, control=False)
    with Cluster(3 if args.cut else 1, heap="256m") as c:
        rules = "" if not args.cut else pins(a="both n in2", b="m in1", c="out1 out2")
        c.try_deploy("c", BODY, "--patience", args.patience, rules=rules).check()
        end, served = now() + 32, []

        def write(port: str) -> None:
            client = Client(c, port, "rival", 0)
            while now() < end and client.put(1, 30).ok and not args.control:
                served.append(now())

        def read() -> None:
            clients = [Client(c, f"c/out{number}", "reader", 0) for number in (1, 2)]
            while now() < end:
                for client in clients:
                    time.sleep(args.period / 2)
                    client.take(0.1)

        for work in read, lambda: write("c/in1"), lambda: write("c/in2"):
            background(work)
        time.sleep(1)
        began, put = now(), c.put("c/both", "patient", 1, 0, timeoutMs=30_000)
        end, passed = now(), sum(at > began for at in served)
    return put.ok, f"the put was {put.outcome} after {put.at - began:.1f} s, in which {passed} rival puts completed"


run(case)
