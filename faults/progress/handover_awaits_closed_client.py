#!/usr/bin/env python3
"""An enabled step completes in bounded time, and no request is refused while its partner waits (docs/promises.md, 5;
docs/api.md). Only a stream that a handover redirects is waited for.

A named writer at the high input of a `prioritymerger` has nothing outstanding. The leader is demoted, and while its
successor warms up, the writer's program closes and ends. A second after the handover a low put and a take come, each
with a timeout of 5 s. Both must complete. With `--control` the program ends just before the demotion.
"""

import time

from harness.cluster import Cluster, Verdict, background, finish, now, options, require, run, until
from harness.services import command, hear, start, tell

SERVICE = """
import tidelock
with tidelock.connect() as cluster:
    cluster.writer("m/high", "alarms").put(1, timeout=0)
    input("open\\n")"""


def case() -> Verdict:
    control = options(control=False).control
    with Cluster(3, "400m") as c:
        c.await_health()
        c.deploy("m", "(high, low, out) { prioritymerger(high, low, out) }", c.site_of(0))
        leader, shard = c.leader("m"), c.fragment("m")["shard"]
        server, via = c.servers[leader], c.others(leader)[0]
        hear(service := start(c, command(c, "python", SERVICE)))
        if control:
            tell(service)
            finish(service).check()
        background(lambda: c.call("demote", {"server": server.id}, via))
        require(until(lambda: f"Giving shard {shard} to" in server.log.read_text(), 20, 0.01), "no handover began")
        if not control:
            time.sleep(0.03)
            tell(service)
            finish(service).check()
            require(c.leader("m") == leader, "the handover came before the program's end")
        require(until(lambda: c.fragment("m")["server"] not in (None, server.id), 9, 0.05), "the leader stayed")
        time.sleep(1)
        began = now()
        asked = c.ask(via, "m/out", 1, 5), c.ask(via, "m/low", 1, 5, "low")
        take, put = (each.result() for each in asked)
    return take.ok and put.ok, f"after {put.at - began:.1f} s the take was {take.outcome}, and the put {put.outcome}"


run(case)
