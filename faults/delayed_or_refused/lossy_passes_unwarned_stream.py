#!/usr/bin/env python3
"""No step relies on the absence of a stream that a handover has redirected, until its client is back or its lease is
over (docs/promises.md, Waiting).

A reader's stream is open at a `lossy`, whose leader is drained. The redirect is slow, so a take crosses it. An item is
put 1 s later, and 2 s after that the reader follows the redirect. It must get the item. With `--way late` the leader is
demoted, and the stream opens while the successor warms up. With `--control` it is demoted, and the stream was open.
"""

import threading
import time

from harness.cluster import Cluster, Verdict, background, options, require, run, until
from harness.port_stream import Stream, connect
from harness.slow_redirect import behind, gets_item


def case() -> Verdict:
    args = options(way=("drain", "late"), control=False)
    way = "demote" if args.control else args.way
    with Cluster(4, "400m") as c:
        c.await_health()
        time.sleep(5)
        c.deploy("feed", "(in, out) { lossy(in, out) }", c.site_of(0))
        c.put("feed/in", "first", 1, 0).check()
        leader, shard = c.leader("feed"), c.fragment("feed")["shard"]
        server, via = c.servers[leader], c.others(leader)[0]
        (gate := threading.Event()).set()
        channel = connect(behind(gate, server.address))
        if way == "late":
            background(lambda: c.call("demote", {"server": server.id}, via))
            require(until(lambda: f"Giving shard {shard} to" in server.log.read_text(), 20, 0.01), "no handover began")
            time.sleep(0.03)
        stream = Stream(channel, "feed/out", "reader")
        require(stream.opened.wait(10) and not until(lambda: stream.ended, 0.03, 0.01), "the stream did not open")
        gate.clear()
        if way != "late":
            background(lambda: c.call(way, {"server": server.id}, via))
        require(until(lambda: c.fragment("feed")["server"] not in (None, server.id), 9, 0.05), "the leader stayed")
        return gets_item(c, stream, gate, via)


run(case)
