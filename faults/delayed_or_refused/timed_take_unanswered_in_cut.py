#!/usr/bin/env python3
"""A timeout is followed promptly by an answer, `unknown` if need be, also over gRPC and while the partner's site is cut
off.

A writer at one site gives a few items to readers at another. Both have `durability: site`, so both run on when the
sites are parted. Each reader sends one take at a time, with a timeout of 300 ms, and repeats it after `unknown`. No
take may go without any answer for 6 s. With --control the sites are not parted.
"""

import threading
import time

from harness import port_stream
from harness.cluster import Cluster, Verdict, background, now, options, require, run, say
from harness.sites import Sites

ARGS = options(control=False)
RULES = '[{nodes: "in", site: a, durability: site}, {nodes: "out[*]", site: b, durability: site}]'
WIDTHS = {f"fan{width}{copy}": width for width in (1, 3) for copy in "ab"}


def stream(cluster: Cluster, name: str, port: str) -> port_stream.Stream:
    leader = cluster.servers[cluster.leader(name, port)]
    opened = port_stream.Stream(port_stream.connect(leader.address), f"{name}/{port}", "client")
    require(opened.opened.wait(20) and not opened.ended, opened.ended)
    return opened


def read(reader: port_stream.Stream, over: threading.Event) -> float:
    """Gives the longest wait for an answer."""
    longest = 0.0
    while not over.is_set() and not reader.ended:
        answers, began = reader.outcomes.total(), now()
        reader.send(port_stream.takes(reader.outcomes["completed"] + reader.outcomes["refused"] + 1, 1, 300))
        while not reader.await_answers(answers + 1, 0.2) and not over.is_set() and not reader.ended:
            pass
        longest = max(longest, now() - began)
    return longest


def case() -> Verdict:
    with Sites("--sites", "a,b", "--rtt", "a-b=60ms", size=6, heap="256m") as cluster:
        body = "(in, out[1..{0}]) {{ for i = 1..{0} sync(in, out[i]) }}"
        for each in [background(lambda n=name: cluster.deploy(n, body.format(WIDTHS[n]), RULES)) for name in WIDTHS]:
            each.result()
        over, readers = threading.Event(), {}
        writers = [stream(cluster, name, "in") for name in WIDTHS]
        for writer in writers:
            writer.send(port_stream.puts(1, [b"1"] * 3))
        for name, width in WIDTHS.items():
            for port in range(1, width + 1):
                reader = stream(cluster, name, f"out[{port}]")
                readers[name, port] = reader, background(lambda reader=reader: read(reader, over))
        time.sleep(3)
        if not ARGS.control:
            cluster.partition("a", "b")
        time.sleep(12)
        over.set()
        waits = {key: wait.result() for key, (_, wait) in readers.items()}
        for (name, port), (reader, _) in readers.items():
            require(reader.outcomes["completed"], f"nothing reached {name}")
            if port == 1:
                say(name, dict(reader.outcomes), f"longest wait {waits[name, port]:.1f} s", reader.ended)
    late = sum(wait > 6 for wait in waits.values())
    return (
        not late,
        f"{late} of {len(waits)} readers had no answer for over 6 s; the longest wait was {max(waits.values()):.1f} s",
    )


run(case)
