#!/usr/bin/env python3
"""A timeout runs from each arrival of a request, and no refusal comes before it. A server's failure ends no saved
request.

Takes behind a `lossy` are sent with 8 s, and repeated through another server with 60 s. Both connections stay
open, and both servers stay well. Then the port's leader is killed. An item that is put after the first 8 s have
passed must reach each take. With --control nobody is killed.
"""

import time

from harness.cluster import Cluster, Verdict, now, options, require_in_time, run

ARGS = options(control=False)
PORTS = 8


def case() -> Verdict:
    with Cluster(heap="512m") as cluster:
        body = f"(in, out[1..{PORTS}]) {{ for i = 1..{PORTS} lossy(in, out[i]) }}"
        cluster.deploy("news", body, cluster.site_of(0))
        leader = cluster.leader("news")
        others = cluster.others(leader)
        for seq, via in enumerate(others, 1):
            cluster.put("news/in", "writer", seq, "early", via).check()
        began = now()
        for port in range(1, PORTS + 1):
            cluster.ask(others[port % 2], f"news/out[{port}]", 1, 8)
        time.sleep(1)
        repeated = now()
        repeats = [cluster.ask(others[1 - port % 2], f"news/out[{port}]", 1, 60) for port in range(1, PORTS + 1)]
        time.sleep(1.5)
        if not ARGS.control:
            cluster.stop(leader, "kill")
        require_in_time(now() < began + 5, "the machine is too slow")
        time.sleep(began + 12 - now())
        cluster.put("news/in", "writer", 3, "item", others[0]).check()
        missed = [answer for repeat in repeats if (answer := repeat.result()).value != "item"]
    example = f": {missed[0]} after {missed[0].at - repeated:.1f} of its 60 s" if missed else ""
    return not missed, f"{len(missed)} of {PORTS} repeated takes missed the item{example}"


run(case)
