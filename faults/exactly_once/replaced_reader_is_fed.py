#!/usr/bin/env python3
"""Opening a name ends its other sessions. A heavy reader, which a follower feeds, hangs (SIGSTOP), and a
replacement opens the same name. No server fails and nothing moves. When the first wakes, it is handed none of the items
that were put after the replacement had opened. The control, --light, reads too little to get a feed; --no-feeds has
the same load, and servers that offer none."""

import os
import signal
import subprocess
import time

from harness.cluster import QUEUE, Cluster, Verdict, background, now, options, require, run, say, spawn, until

ARGS = options(light=False, no_feeds=False, trials=3, backlog=10)
LATE = 20


class Reader:
    """`tidelock take --follow` under a name. It notes the word with which each item starts."""

    def __init__(self, c: Cluster, port: str) -> None:
        self.process = c.start("take", port, "--follow", "--client", "billing", heap="256m")
        self.items: list[str] = []
        background(lambda: self.items.extend(line[1:40].split()[0] for line in self.process.stdout or ()))

    def late(self) -> set[str]:
        return {item for item in self.items if item.startswith("late")}


def trial(c: Cluster, queue: str) -> int:
    c.deploy(queue, QUEUE, c.site_of(0))
    first = Reader(c, f"{queue}/out")
    writer = spawn("put", f"{queue}/in", "--cluster", c.servers[0].address, stdin=subprocess.PIPE, heap="256m")
    c._children.append(writer)
    pad = "x" * (100 if ARGS.light else 100_000)

    def put(word: str, text: str = pad) -> None:
        print(f'"{word} {text}"', file=writer.stdin, flush=True)

    sent, fed, end = 0, 0, now() + 40
    while fed < 4:
        require(now() < end, f"the reader got no lasting feed, and has {len(first.items)} of {sent} items")
        for _ in range(30):
            put(f"early{(sent := sent + 1)}")
            time.sleep(0.012)
        ready = ARGS.light or ARGS.no_feeds or c.metric("feeds")
        fed = fed + 1 if ready and len(first.items) > sent - 15 else 0
    first.process.send_signal(signal.SIGSTOP)
    for _ in range(ARGS.backlog):
        put(f"early{(sent := sent + 1)}")
    second = Reader(c, f"{queue}/out")
    time.sleep(2)
    put("marker", "")
    require(until(lambda: "marker" in second.items, 30), "the replacement got nothing")
    for number in range(LATE):
        put(f"late{number}", "")
    require(until(lambda: len(second.late()) == LATE, 30), "the replacement did not get the later items")
    time.sleep(0.5)
    first.process.send_signal(signal.SIGCONT)
    until(lambda: first.process.poll() is not None, 5)
    time.sleep(0.3)
    say(f"{queue}: the first reader has {len(first.late())} later items, last {first.items[-1]} of {sent};",
        f"its exit code is {first.process.poll()}; leader terms {c.metric('leader_terms_total')}")
    if first.process.poll() is not None and first.process.stderr:
        say("   ", first.process.stderr.read().strip()[:300])
    c.kill_commands()
    return len(first.late())


def case() -> Verdict:
    if ARGS.no_feeds:
        os.environ["TIDELOCK_JAVA_OPTS"] = "-Dtidelock.feeds.bytesPerSecond=0"
    with Cluster(3, "768m") as c:
        c.call("balancer", {"on": False}).check()
        doubled = [trial(c, f"q{number}") for number in range(ARGS.trials)]
        return not any(doubled), f"of {LATE} later items in each trial, {doubled} were handed to both readers"


if __name__ == "__main__":
    run(case)
