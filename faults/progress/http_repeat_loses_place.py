#!/usr/bin/env python3
"""A request that is repeated after a failover keeps its place, however fast the repeat comes, and also over HTTP.

At each of several mergers, a put waits at the leader, and one that is 2 s younger waits through another server. The
leader is killed. The older put is repeated 3 s later, and 2 s after that a take comes. It must get the older put. With
--way forwarder, the older put waits through the third server, and that is killed. With --control nobody is killed.
"""

import time

from harness.cluster import Cluster, Verdict, options, run

ARGS = options(way=("leader", "forwarder"), control=False, repeat_after=3.0)
MERGERS = range(1, 9)


def case() -> Verdict:
    with Cluster(heap="512m") as cluster:
        body = "(old[1..8], young[1..8], out[1..8]) { for i = 1..8 { sync(old[i], out[i]) sync(young[i], out[i]) } }"
        cluster.deploy("m", body, cluster.site_of(0))
        leader = cluster.leader("m")
        other = cluster.others(leader)[0]
        victim = leader if ARGS.way == "leader" else cluster.others(leader)[1]

        def put(port: str, via: int) -> None:
            for n in MERGERS:
                cluster.ask(via, f"m/{port}[{n}]", 1, 60, port)
            time.sleep(2)

        put("old", victim)
        put("young", other)
        if not ARGS.control:
            cluster.stop(victim, "kill")
        time.sleep(ARGS.repeat_after)
        put("old", other)
        passed = sum(cluster.take(f"m/out[{n}]", "reader", 1, other).check().value == "young" for n in MERGERS)
    return not passed, f"the younger put went first at {passed} of {len(MERGERS)} mergers"


run(case)
