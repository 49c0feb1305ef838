#!/usr/bin/env python3
"""A `durability: site` queue goes on inside a site that is cut off, and fails over within 2 s.

Its site is cut off, and with it from the catalog. Its two followers restart, one after the other, and catch up. Then
its leader is killed. With `--way return` the leader is killed at once and comes back, and what is measured is
the moment at which the healthy leader hands the shard back to it. `--rest` is the seconds that
pass after the cut, after that kill, and after the change of leader. `--control` has no cut.
"""

import threading
import time

from harness.cluster import QUEUE, Verdict, background, now, options, require, run, until
from harness.sites import Sites

COPIES = 0, 3, 6


def case() -> Verdict:
    args = options(way=("failover", "return"), rest=6, control=False)
    with Sites(size=7, heap="256m") as cluster:
        cluster.deploy("yard", QUEUE, '[{nodes: "*", site: a, durability: site}]')
        cluster.await_health()
        home = cluster.leader("yard")
        shard = cluster.fragment("yard")["shard"]
        followers = [copy for copy in COPIES if copy != home]
        if not args.control:
            cluster.partition("a", "b,c")
        time.sleep(args.rest)
        served: list[float] = []
        over = threading.Event()

        def restart(server: int) -> None:
            cluster.start_up()
            require(until(lambda: cluster.metric("heap_used_bytes", server), 30), "it did not start")
            cluster.reload()

        def write() -> None:
            while not over.wait(0.1):
                if cluster.put("yard/in", "crane", len(served) + 1, 1, followers[0], timeoutMs=20_000).ok:
                    served.append(now())

        def terms(server: int) -> int:
            return cluster.servers[server].log.read_text().count(f"Leading shard-{shard} ")

        if args.way == "failover":
            for follower in followers:
                cluster.stop(follower, "kill")
                restart(follower)
                time.sleep(4)
        else:
            cluster.stop(home, "kill")
            time.sleep(args.rest)
        writer = background(write)
        try:
            require(until(lambda: len(served) > 3, 20), "the queue did not serve")
            if args.way == "failover":
                cluster.stop(home, "kill")
            else:
                before = terms(home)
                restart(home)
                require(until(lambda: terms(home) > before, 30), "the shard was not handed back")
            time.sleep(args.rest)
            count = len(served)
            until(lambda: len(served) > count + 10, 10)
            ended = now()
        finally:
            over.set()
        writer.result()
        served = sorted([*served, ended])
    longest = max(later - earlier for earlier, later in zip(served, served[1:]))
    return longest < 2, f"with two healthy copies, the queue served no put for {longest:.1f} s"


run(case)
