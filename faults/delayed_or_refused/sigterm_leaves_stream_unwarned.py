#!/usr/bin/env python3
"""No step relies on the absence of a stream that a handover has redirected, until its client is back or its lease is
over (docs/promises.md, Waiting).

The leader of a `lossy` gets SIGTERM, and a reader's stream opens while the successor warms up. The redirect is slow,
so a take crosses it. An item is put 1 s later, and 2 s after that the reader follows the redirect. It must get the
item. With `--control` the stream was open before the signal.
"""

import threading
import time

import grpc  # type: ignore[import]

from harness.cluster import Cluster, Verdict, now, options, require, require_in_time, run, say, until
from harness.port_stream import Stream, connect
from harness.slow_redirect import behind, gets_item


def case() -> Verdict:
    args = options(control=False)
    with Cluster(3, "400m") as c:
        c.await_health()
        time.sleep(5)
        c.deploy("feed", "(in, out) { lossy(in, out) }", c.site_of(0))
        c.put("feed/in", "first", 1, 0).check()
        leader = c.leader("feed")
        server, via = c.servers[leader], c.others(leader)[0]
        (gate := threading.Event()).set()
        channel = connect(behind(gate, server.address))
        grpc.channel_ready_future(channel).result(10)
        if not args.control:
            c.fail("terminate", leader)
            time.sleep(0.1)
        stream = Stream(channel, "feed/out", "reader")
        require(stream.opened.wait(10), "the stream got no answer")
        require_in_time(not until(lambda: stream.ended, 0.03, 0.01), "the handover was over before the stream opened")
        gate.clear()
        opened = now()
        if args.control:
            c.fail("terminate", leader)

        def moved() -> bool:
            connectors = c.call("status", {"connector": "feed"}, via).body.get("connectors")
            return bool(connectors and connectors[0]["fragments"][0]["server"] not in (None, server.id))

        require(until(moved, 9, 0.05), "the leader stayed")
        say(f"the lead moved {now() - opened:.2f} s after the stream had opened")
        return gets_item(c, stream, gate, via)


run(case)
