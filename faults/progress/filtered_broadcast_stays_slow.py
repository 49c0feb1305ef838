"""A filtered broadcast across a cut keeps up with a modest stream, if its subscribers do.

Each of two subscribers is behind a lossy and a filter, at a site 20 ms from the writer. `tidelock put` sends 60 items
a second, and `tidelock take --follow` reads. There is no fault. With --control, there are no filters.
"""

import subprocess
import time

from harness.cluster import Verdict, background, now, options, require, run, say, spawn, until
from harness.sites import Sites, pins

FILTER = 'filter<"value > 0">'
FILTERED = f"(in, x, y) {{ lossy(in, p) {FILTER}(p, x) lossy(in, q) {FILTER}(q, y) }}"
PLAIN = "(in, x, y) { lossy(in, p) sync(p, x) lossy(in, q) sync(q, y) }"
SECONDS = 16


def case() -> Verdict:
    args = options(control=False, rtt=20, rate=60)
    with Sites(*["--rtt", f"a-b={args.rtt}ms,a-c={args.rtt}ms"] * bool(args.rtt)) as cluster:
        cluster.deploy("c", PLAIN if args.control else FILTERED, pins(a="in", b="p x", c="q y"))
        readers = [cluster.start("take", f"c/{port}", "--follow", heap="128m") for port in "xy"]
        taken: list[float] = []
        background(lambda: taken.extend(now() for _ in readers[0].stdout or ()))
        background(lambda: sum(1 for _ in readers[1].stdout or ()))
        time.sleep(6)
        address = cluster.servers[0].address
        writer = spawn("put", "c/in", "--cluster", address, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL)

        def write() -> None:
            while True:
                print(1, file=writer.stdin, flush=True)
                time.sleep(1 / args.rate)

        try:
            background(write)
            require(until(lambda: taken, 30), "nothing flows")
            time.sleep(SECONDS)
        finally:
            writer.kill()
        rates = [sum(int(at - taken[0]) == second for at in taken) for second in range(SECONDS)]
        say("items a second at x:", *rates)
        aborted = sum(cluster.metric("aborted_rounds", server) for server in range(cluster.size))
        say(f"{len(taken)} items, {aborted:.0f} aborted rounds")
        rate = sum(rates[-8:]) / 8
        return rate > args.rate / 2, f"of {args.rate} puts a second, a subscriber gets {rate:.0f}"


run(case)
