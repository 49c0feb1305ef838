#!/usr/bin/env python3
"""A `durability: site` queue in a site that is cut off fails over within 2 s, also long after a pause.

Its site is cut off, and with it from the catalog. Its three servers stand still for 8 s, as when their host does.
With `--way two` only the leader and one follower do. The same leader then serves for `--rest` seconds, and is killed.
`--control` has no pause.
"""

import signal
import time

from harness.cluster import QUEUE, Verdict, now, options, require, run, until
from harness.sites import Sites

COPIES = 0, 3, 6


class Site(Sites):
    puts = 0

    def wait_of_put(self, via: int) -> float:
        began = now()
        self.puts += 1
        require(until(lambda: self.put("yard/in", "crane", self.puts, 1, via, timeoutMs=2000).ok, 20, 0.02), "no put")
        return now() - began

    def freeze(self, servers: list[int], seconds: float) -> None:
        for server in servers:
            self.fail("pause", server)
        time.sleep(seconds)
        for server in servers:
            self._signal(server, signal.SIGCONT)


def case() -> Verdict:
    args = options(way=("all", "two"), rest=10, control=False)
    with Site(size=7, heap="256m") as cluster:
        cluster.deploy("yard", QUEUE, '[{nodes: "*", site: a, durability: site}]')
        cluster.await_health()
        home = cluster.leader("yard")
        followers = [copy for copy in COPIES if copy != home]
        for copy in COPIES:
            cluster.wait_of_put(copy)
        cluster.partition("a", "b,c")
        time.sleep(3)
        paused = [home, *followers] if args.way == "all" else [home, followers[0]]
        cluster.freeze([] if args.control else paused, 8)
        for _ in range(args.rest):
            cluster.wait_of_put(followers[0])
            time.sleep(1)
        cluster.fail("kill", home)
        wait = cluster.wait_of_put(followers[0])
    return wait < 2, f"with two healthy copies, the queue served no put for {wait:.1f} s"


run(case)
