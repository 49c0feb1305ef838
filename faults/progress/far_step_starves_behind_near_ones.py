#!/usr/bin/env python3
"""A patient request whose step spans far sites is served in its turn, and does not starve. There is no fault.

Near clients, one at each port, ask again 10 ms after each answer. The far writer puts twice a second, with a timeout of
the whole run. None of its puts may wait for 10 s. With `--control` the sites are 40 ms apart.

fan:    the far put goes to two readers, each of which also has a writer at its own site.
buffer: the far put and a near one merge into a fifo1.
cell:   the far put reads a `variable`, which a near writer keeps setting.
"""

import time

from harness.cluster import Verdict, background, now, options, run, say
from harness.sites import Client, Sites, pins

SHAPES = {
    "fan": (
        "(far, in1, in2, out1, out2) { sync(far, out1) sync(far, out2) sync(in1, out1) sync(in2, out2) }",
        {"a": "in1 out1", "b": "far", "c": "in2 out2"},
    ),
    "buffer": (
        "(far, in, out) { sync(far, m) sync(m, n) sync(in, n) fifo1(n, out) }",
        {"a": "far", "b": "m", "c": "in n out"},
    ),
    "cell": (
        "(far, in, out) { variable(in, v) sync(v, m) sync(m, out) syncdrain(out, far) }",
        {"a": "in v", "b": "m", "c": "far out"},
    ),
}


def case() -> Verdict:
    args = options(shape=tuple(SHAPES), rtt=250, seconds=40, control=False)
    rtt = 40 if args.control else args.rtt
    body, sites = SHAPES[args.shape]
    with Sites("--rtt", f"a-b={rtt}ms,a-c={rtt}ms,b-c={rtt}ms") as cluster:
        cluster.deploy("feed", body, pins(**sites), parts="import reo.variable;")
        time.sleep(2)
        end = now() + args.seconds

        def serve(port: str, site: str) -> list[float]:
            client = Client(cluster, f"feed/{port}", "c", "abc".index(site))
            waits: list[float] = []
            while (began := now()) < end - 0.5:
                answer = client.take(end - began) if port.startswith("out") else client.put(len(waits), end - began)
                waits.append(answer.at - began)
                time.sleep(0.5 if port == "far" else 0.01)
            return waits

        ports = [(node, site) for site, nodes in sites.items() for node in nodes.split() if len(node) > 1]
        loops = {port: background(lambda p=port, s=site: serve(p, s)) for port, site in ports}
        waits = {port: loop.result() for port, loop in loops.items()}
        say("requests:", {port: len(each) for port, each in waits.items()})
        say("the far puts waited", [round(wait, 1) for wait in waits["far"][:20]])
    return max(waits["far"]) < 10, f"the longest wait of a far put was {max(waits['far']):.1f} s"


run(case)
