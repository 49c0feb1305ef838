#!/usr/bin/env python3
"""A buffer between shards keeps its free places when a leader changes, so a put is not refused, however short its
timeout.

A `fifo` with a million places has its ends at two sites. A writer puts with a timeout of 0, while the writing end's
leader hands over for `demote`, and takes the lead again. No server fails. With --control the leader stays.
"""

import time

from harness.cluster import Verdict, background, now, options, run
from harness.sites import Client, Sites, pins

ARGS = options(control=False)


def case() -> Verdict:
    with Sites("--rtt", "a-b=60ms,a-c=4ms,b-c=60ms") as cluster:
        cluster.deploy("q", "(in, out) { fifo<1000000>(in, out) }", pins(a="in", b="out"))
        Client(cluster, "q/in", "first", 0).put(0, 20).check()
        end = now() + 25

        def write(name: str, via: int) -> list[str]:
            writer, outcomes = Client(cluster, "q/in", name, via), []
            while now() < end:
                outcomes.append(writer.put(1, 0).outcome)
                time.sleep(0.005)
            return outcomes

        writers = [background(lambda via=via: write(f"writer{via}", via)) for via in range(3)]
        for undo in [] if ARGS.control else [False, True]:
            time.sleep(3)
            cluster.call("demote", {"server": cluster.servers[0].id, "undo": undo}).check()
        outcomes = [outcome for writer in writers for outcome in writer.result()]
    refused = outcomes.count("refused")
    return not refused, f"{refused} of {len(outcomes)} puts were refused beside free places"


run(case)
