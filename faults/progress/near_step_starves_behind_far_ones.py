#!/usr/bin/env python3
"""A patient put whose step stays at near sites is served in its turn, though its rivals' steps go far.

Sites a and b are 4 ms apart, and c is far from both. There is no fault. The put at `near` needs two sinks, at a and
at b. Each also has a rival writer, whose steps involve c. Every request has a timeout of the whole run, and none of
the near puts may wait for 10 s. With `--control` site c is 20 ms away.

buffers: the sinks are fifo1s whose readers are at c.
fan:     the sinks are readers, and each rival also writes to a reader at c.
"""

import random
import time

from harness.cluster import Verdict, background, now, options, run, say
from harness.sites import Client, Sites, pins

MERGERS = "sync(near, m) sync(near, n) sync(in1, m) sync(in2, n)"
SHAPES = {
    "buffers": (
        f"(near, in1, in2, out1, out2) {{ {MERGERS} fifo1(m, out1) fifo1(n, out2) }}",
        {"a": "near n in2", "b": "m in1", "c": "out1 out2"},
    ),
    "fan": (
        f"(near, in1, in2, out1, out2, out3, out4) {{ {MERGERS} sync(m, out1) sync(n, out2)"
        " sync(in1, out3) sync(in2, out4) }",
        {"a": "near n in2 out2", "b": "m in1 out1", "c": "out3 out4"},
    ),
}
COPIES = 3


def case() -> Verdict:
    args = options(shape=tuple(SHAPES), rtt=300, seconds=45, control=False)
    rtt = 20 if args.control else args.rtt
    body, sites = SHAPES[args.shape]
    with Sites("--rtt", f"a-b=4ms,a-c={rtt}ms,b-c={rtt}ms") as cluster:
        for deployed in [background(lambda c=c: cluster.deploy(f"c{c}", body, pins(**sites))) for c in range(COPIES)]:
            deployed.result()
        time.sleep(2)
        end = now() + args.seconds

        def serve(copy: int, port: str, site: str) -> list[float]:
            client = Client(cluster, f"c{copy}/{port}", "c", "abc".index(site))
            waits: list[float] = []
            while (began := now()) < end - 0.5:
                answer = client.take(end - began) if port.startswith("out") else client.put(len(waits), end - began)
                waits.append(answer.at - began)
                time.sleep(random.uniform(0.3, 0.7) if port == "near" else 0.01)
            return waits

        ports = [(c, n, site) for c in range(COPIES) for site in sites for n in sites[site].split() if len(n) > 1]
        loops = {port[:2]: background(lambda p=port: serve(*p)) for port in ports}
        waits = {port: loop.result() for port, loop in loops.items()}
        for copy in range(COPIES):
            rivals = len(waits[copy, "in1"] + waits[copy, "in2"])
            near = waits[copy, "near"]
            say(f"c{copy}: {rivals} rival puts; {len(near)} near puts, of which the longest waited {max(near):.1f} s")
    longest = max(max(waits[copy, "near"]) for copy in range(COPIES))
    return longest < 10, f"the longest wait of a near put was {longest:.1f} s"


run(case)
