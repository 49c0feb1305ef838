#!/usr/bin/env python3
"""A free place is a partner on whichever shard it is, so a put is not refused beside one, however short its timeout.

A `fifo` with a million places lies at site b, and its port at site a. Writers put with a timeout of 0, while the
leader at site b hands over for `demote`, and takes the lead again. No server fails. With --control the leader stays.
"""

import time

from harness.cluster import Verdict, background, now, options, run
from harness.sites import Client, Sites, pins


def case() -> Verdict:
    args = options(control=False)
    with Sites("--rtt", "a-b=20ms,a-c=20ms,b-c=20ms") as cluster:
        cluster.deploy("q", "(in, out) { sync(in, m) fifo<1000000>(m, out) }", pins(a="in", b="m out"))
        Client(cluster, "q/in", "first", 0).put(0, 20).check()
        end = now() + 20

        def write(name: str) -> list[str]:
            writer, outcomes = Client(cluster, "q/in", name, 0), []
            while now() < end:
                outcomes.append(writer.put(1, 0).outcome)
                time.sleep(0.02)
            return outcomes

        writers = [background(lambda n=n: write(f"writer{n}")) for n in range(3)]
        for undo in [] if args.control else [False, True]:
            time.sleep(4)
            cluster.call("demote", {"server": cluster.servers[1].id, "undo": undo}).check()
        outcomes = [outcome for writer in writers for outcome in writer.result()]
    refused = outcomes.count("refused")
    return not refused, f"{refused} of {len(outcomes)} puts were refused beside free places"


run(case)
