#!/usr/bin/env python3
"""A large put gets its turn on a shard that other connectors keep busy (B5, F7; limits.md: "Connectors take turns").

Each of many connectors on one shard has one writer, which puts 100 KB over HTTP and waits for the answer before its
next put. Another connector gets puts of 1 MB. None may wait as long as twenty of the others do, nor may an
`inspect` fail meanwhile, nor that connector's `lossy`, which is fed at another site, drop an item past a take that
came 5 s before. With `--control` those puts have 100 KB too.
"""

import threading
import time
from collections import Counter
from functools import partial

from cluster import Verdict, background, now, options, require, run, say
from sites import Sites, pins

LARGE = "(in, out, src, tap) { variable(in, out) lossy(src, tap) }"


def case() -> Verdict:
    args = options(control=False, connectors=220, rtt=120, seconds=20)
    with Sites("--rtt", ",".join(f"{pair}={args.rtt}ms" for pair in ("a-b", "a-c", "b-c")), heap="1g") as c:
        c.await_health()
        c.call("balancer", {"on": False}).check()
        c.deploy("large", LARGE, pins(a="in out tap", b="src"), "import reo.variable;")
        c.deploy("small", "(in, out) { variable(in, out) }", c.site_of(0), "import reo.variable;")
        connector = c.call("describe", {"connector": "small"}).check().body["connector"]
        body = {"connector": connector, "placement": [{"nodes": "*", "site": c.servers[0].site}]}
        names = [f"c{n}" for n in range(args.connectors)]
        for first in range(0, len(names), 55):
            for call in [background(partial(c.call, "deploy", body | {"name": n})) for n in names[first : first + 55]]:
                call.result().check()
        over = threading.Event()

        def write(name: str, kilobytes: int, waits: list[float], heard: Counter[str]) -> None:
            seq = 0
            while not over.is_set():
                seq, began = seq + 1, now()
                while True:
                    answer = c.put(f"{name}/in", "w", seq, str(seq) + "x" * kilobytes * 1000, done=seq - 1)
                    heard[answer.outcome] += 1
                    if answer.status in (200, 409):
                        break
                    time.sleep(0.1)
                waits.append(now() - began)

        small: list[float] = []
        large: list[float] = []
        others: Counter[str] = Counter()
        own: Counter[str] = Counter()
        writers = [background(partial(write, name, 100, small, others)) for name in names]
        time.sleep(8)
        small.clear()
        writers.append(background(partial(write, "large", 100 if args.control else 1000, large, own)))
        time.sleep(args.seconds / 2 - 5)
        take = c.ask(0, "large/tap", 1, 20)
        time.sleep(5)
        put = c.ask(1, "large/src", 1, 20, "item")
        began = now()
        inspected = background(partial(c.call, "inspect", {"connector": names[0], "limit": 0}))
        time.sleep(args.seconds / 2)
        waits = sorted(small)
        over.set()
        for writer in writers:
            writer.result()
        require(waits, "nothing flowed")
        usual, report = waits[len(waits) // 2], inspected.result()
        say(f"the others waited {usual:.2f} s, and {waits[-1]:.2f} s at most: {dict(others)}")
        lost = put.result().ok and not take.result().ok
        say(f"the put before the lossy: {put.result()}; the earlier take behind it: {take.result()}")
        say(f"inspect took {report.at - began:.1f} s: {report}")
    right = max(large) < max(5, 20 * usual) and report.ok and not report.body["unreachable"] and not lost
    return right, f"the longest put waited {max(large):.1f} s: {dict(own)}; the lossy lost {int(lost)} items"


run(case)
