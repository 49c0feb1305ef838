#!/usr/bin/env python3
"""Writers are served longest-waiting first, and a wrong time of day leaves that "unaffected" (docs/promises.md).

Two saved puts wait: one at site b, and one that is 5 s younger in a `durability: site` part at a. Site a is cut off,
and its three servers restart. The first has its clock a minute ahead, and another one leads the part afterwards.
When the cut has ended, a take must get the older item. With `--control` that clock is right. It needs libfaketime.
"""

import time

from harness.cluster import Verdict, options, require, run, until
from harness.sites import Sites, pins
from harness.wrong_clocks import clock_ahead, older_go_first, save_puts

SITE = 0, 3, 6
RULES = pins(b="high low out older") + '- {nodes: "younger", site: a, durability: site}\n'


def case() -> Verdict:
    args = options(control=False)
    with Sites(size=7, heap="256m") as cluster:

        def start(*servers: int) -> None:
            cluster.start_up()
            for server in servers:
                require(until(lambda: cluster.metric("heap_used_bytes", server), 30), "it did not start")
            cluster.reload()

        def terms() -> int:
            return cluster.servers[home].log.read_text().count(f"Leading shard-{shard} ")

        save_puts(cluster, RULES)
        cluster.await_health()
        home, shard = cluster.leader("m1", "younger"), cluster.fragment("m1", "younger")["shard"]
        fast, third = (server for server in SITE if server != home)
        cluster.partition("a", "b,c")
        # `up` starts all that are down, so these two are only paused until the first is back.
        for server in home, third:
            cluster.fail("pause", server)
        cluster.stop(fast, "kill")
        with clock_ahead(0 if args.control else 60):
            start(fast)
        cluster.kill_commands()
        for server in home, third:
            cluster.stop(server, "kill")
        before = terms()
        start(home, third)
        require(until(lambda: terms() > before, 30), "it did not lead again")
        # It serves once it has given up on the catalog.
        time.sleep(6)
        cluster.heal()
        cluster.await_health()
        return older_go_first(cluster)


run(case)
