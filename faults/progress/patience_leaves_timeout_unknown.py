#!/usr/bin/env python3
"""Within one fragment, a timeout of 0 is judged at once (docs/api.md), also while patience holds another step back.

One server, no fault. A put at `both` needs takes at `out1` and `out2`, which come `--apart` seconds after each other,
and rival puts wait for each. Whenever a take is held back, a second reader polls the same port with a timeout of 0,
and repeats that until it has an outcome. That must take under 0.5 s. `--control` turns patience off, and always polls.
"""

import time
from functools import partial

from harness.cluster import Cluster, Verdict, background, now, options, require, run
from harness.sites import Client

BODY = "(both, in1, in2, out1, out2) { sync(both, out1) sync(both, out2) sync(in1, out1) sync(in2, out2) }"


def case() -> Verdict:
    args = options(apart=3.0, control=False)
    with Cluster(1, heap="256m") as c:
        c.try_deploy("c", BODY, *["--patience", 0] * args.control).check()

        def write(port: str) -> None:
            client = Client(c, port, "rival", 0)
            while client.put(1, 100).ok:
                pass

        def poll(port: str, name: str) -> tuple[float, int]:
            began, unknown = now(), 0
            while c.take(port, name, 1, timeoutMs=0).outcome == "unknown" and now() < began + 60:
                unknown += 1
            return round(now() - began, 2), unknown

        for port in "c/in1", "c/in2":
            background(partial(write, port))
        both = c.ask(0, "c/both", 1, 100, 0)
        polls = []
        for turn in range(10):
            take = c.ask(0, port := f"c/out{turn % 2 + 1}", turn // 2 + 1, 100)
            time.sleep(0.2)
            if args.control or not take.done():
                polls.append(background(partial(poll, port, f"poller{turn}")))
            if both.done():
                break
            time.sleep(args.apart - 0.2)
        require(polls, "no take was held back")
        waits, unknown = zip(*(each.result() for each in polls))
    return max(waits) < 0.5, f"polls had their outcomes after {list(waits)} s, and {sum(unknown)} answers of unknown"


run(case)
