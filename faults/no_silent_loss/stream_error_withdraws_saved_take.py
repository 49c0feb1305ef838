#!/usr/bin/env python3
"""A saved request ends only by a step, its timeout, a cancel, a resume, a close or its lease: not by an error on its
stream.

A take with 60 s waits behind a `lossy`. Its stream then says `done` too far, and the server ends the stream with
an error. The connection stays open. An item that is put next must still reach the take. With --control the stream
gets another error.
"""

import time

from harness import port_stream
from harness.cluster import Cluster, Verdict, options, require, run, until

ARGS = options(control=False)


def case() -> Verdict:
    with Cluster(heap="256m") as cluster:
        cluster.deploy("news", "(in, out) { lossy(in, out) }", cluster.site_of(0))
        cluster.put("news/in", "writer", 1, "early").check()
        channel = port_stream.connect(cluster.servers[cluster.leader("news")].address)
        reader = port_stream.Stream(channel, "news/out", "reader")
        require(reader.opened.wait(20) and not reader.ended, reader.ended)
        reader.send(port_stream.takes(1, 1, 60_000))
        time.sleep(3)
        reader.send(port_stream.takes(0, 1) if ARGS.control else port_stream.field(2, 5))
        require(until(lambda: reader.ended.startswith("error"), 20), reader.ended)
        time.sleep(1)
        cluster.put("news/in", "writer", 2, "item").check()
        answer = cluster.take("news/out", "reader", 1, timeoutMs=1000)
    return answer.value == "item", f"the saved take's repeat got {answer}"


run(case)
