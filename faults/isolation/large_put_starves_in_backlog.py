#!/usr/bin/env python3
"""A large put gets its turn on a shard that other connectors keep busy (limits.md: "Connectors take turns").

Each of many connectors on one shard has one writer, which puts 100 KB over HTTP and waits for the answer before its
next put. Another connector gets puts of 1 MB. None may wait as long as twenty of the others do, nor may an
`inspect` fail meanwhile, nor that connector's `lossy`, which is fed at another site, drop an item past a take that
came 5 s before. With `--control` those puts have 100 KB too.
"""

import threading
import time
from collections import Counter
from concurrent.futures import Future
from functools import partial

from harness.cluster import Cluster, Verdict, background, now, options, require, run, say
from harness.sites import Sites, pins

LARGE = "(in, out, src, tap) { variable(in, out) lossy(src, tap) }"


class BusyShard:
    """The first server's shard, with the connectors `large` and `small`, and many more that keep it busy."""

    def __init__(self, c: Cluster, connectors: int, lossies: bool = False) -> None:
        c.await_health()
        c.call("balancer", {"on": False}).check()
        c.deploy("large", LARGE, pins(a="in out tap", b="src"), "import reo.variable;")
        small = LARGE if lossies else "(in, out) { variable(in, out) }"
        c.deploy("small", small, c.site_of(0), "import reo.variable;")
        connector = c.call("describe", {"connector": "small"}).check().body["connector"]
        body = {"connector": connector, "placement": [{"nodes": "*", "site": c.servers[0].site}]}
        self.names = names = [f"c{n}" for n in range(connectors)]
        for first in range(0, len(names), 55):
            for call in [background(partial(c.call, "deploy", body | {"name": n})) for n in names[first : first + 55]]:
                call.result().check()
        self._cluster = c
        self._over = threading.Event()
        self._waits: list[float] = []
        self._heard: Counter[str] = Counter()
        self._writers: list[Future[None]] = []

    def start(self) -> None:
        for name in self.names:
            self._writers.append(background(partial(self._write, name, 100, self._waits, self._heard)))
        time.sleep(8)
        self._waits.clear()

    def write(self, name: str, kilobytes: int) -> tuple[list[float], Counter[str]]:
        """Starts one more writer, and gives the waits and outcomes that it will have."""
        waits: list[float] = []
        heard: Counter[str] = Counter()
        self._writers.append(background(partial(self._write, name, kilobytes, waits, heard)))
        return waits, heard

    def stop(self) -> float:
        """Gives the median wait of the many."""
        waits = sorted(self._waits)
        self._over.set()
        for writer in self._writers:
            writer.result()
        require(waits, "nothing flowed")
        usual = waits[len(waits) // 2]
        say(f"the others waited {usual:.2f} s, and {waits[-1]:.2f} s at most: {dict(self._heard)}")
        return usual

    def _write(self, name: str, kilobytes: int, waits: list[float], heard: Counter[str]) -> None:
        seq = 0
        while not self._over.is_set():
            seq, began = seq + 1, now()
            while True:
                answer = self._cluster.put(f"{name}/in", "w", seq, str(seq) + "x" * kilobytes * 1000, done=seq - 1)
                heard[answer.outcome] += 1
                if answer.status in (200, 409):
                    break
                time.sleep(0.1)
            waits.append(now() - began)


def case() -> Verdict:
    args = options(control=False, connectors=220, rtt=120, seconds=20)
    with Sites("--rtt", ",".join(f"{pair}={args.rtt}ms" for pair in ("a-b", "a-c", "b-c")), heap="1g") as c:
        shard = BusyShard(c, args.connectors)
        shard.start()
        large, own = shard.write("large", 100 if args.control else 1000)
        time.sleep(args.seconds / 2 - 5)
        take = c.ask(0, "large/tap", 1, 20)
        time.sleep(5)
        put = c.ask(1, "large/src", 1, 20, "item")
        began = now()
        inspected = background(partial(c.call, "inspect", {"connector": shard.names[0], "limit": 0}))
        time.sleep(args.seconds / 2)
        usual, report = shard.stop(), inspected.result()
        lost = put.result().ok and not take.result().ok
        say(f"the put before the lossy: {put.result()}; the earlier take behind it: {take.result()}")
        say(f"inspect took {report.at - began:.1f} s: {report}")
    right = max(large) < max(5, 20 * usual) and report.ok and not report.body["unreachable"] and not lost
    return right, f"the longest put waited {max(large):.1f} s: {dict(own)}; the lossy lost {int(lost)} items"


if __name__ == "__main__":
    run(case)
