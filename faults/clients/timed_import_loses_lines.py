#!/usr/bin/env python3
"""However short its timeout, a request is not refused while partners that were waiting for it stay free (docs/api.md),
and with `--client` and `--seq` the same input can be run again after any failure (docs/cli.md). 3,000 lines of 20 kB
are put with `--timeout 3s`, over a link of 40 Mbit/s, into a healthy cluster's empty queue of a million places. If that
fails, it is run again, directly and without a timeout. All lines must then be in the queue. With `--control` the first
run has no timeout either.
"""

from harness.cluster import Cluster, Verdict, options, run, say
from harness.narrow_link import narrow_link


def case() -> Verdict:
    chosen = options(control=False, lines=3000, bytes=20_000, mbit=40, timeout="3s")
    with Cluster(1) as cluster:
        cluster.deploy("q", "(in, out) { fifo<1000000>(in, out) }")
        lines = cluster.file("lines", "".join(f'[{number},"{"x" * chosen.bytes}"]\n' for number in range(chosen.lines)))
        words = ["put", "q/in", "--client", "import", "--seq", 1]
        timeout = [] if chosen.control else ["--timeout", chosen.timeout]
        ending = cluster.cli(
            *words, *timeout, "--cluster", narrow_link(cluster.servers[0].address, chosen.mbit), feed=lines
        )
        say(f"exit {ending.code}: {ending.err.splitlines()[0]} ... {ending.last_line}")
        if ending.code != 0:
            ending = cluster.cli(*words, feed=lines)
            say(f"run again, exit {ending.code}: {ending.last_line}")
        fill = cluster.call("inspect", {"connector": "q", "limit": 1}).check().body["buffers"][0]["fill"]
        return fill == chosen.lines, f"{fill} of {chosen.lines} lines are in the queue"


run(case)
