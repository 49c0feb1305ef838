#!/usr/bin/env python3
"""A take with a timeout of 0 completes only with a writer that was waiting already (docs/api.md#http).

A patient writer waits at a far site. A near put is sent 250 ms after each take, and no take may get its item.
There is no fault. With `--control` no far writer waits.
"""

import time

from harness.cluster import Verdict, background, now, options, run, say
from harness.sites import Client, Sites, pins


def case() -> Verdict:
    args = options(rtt=300, control=False)
    with Sites("--rtt", f"a-b={args.rtt}ms,a-c=10ms,b-c={args.rtt}ms") as cluster:
        cluster.deploy("c", "(near, far, out) { sync(near, out) sync(far, out) }", pins(a="near out", b="far"))
        end = now() + 30

        def write_from_afar() -> None:
            writer = Client(cluster, "c/far", "w", 1)
            while now() < end:
                writer.put("far", 30)

        if not args.control:
            background(write_from_afar)
        reader, wrong, tries = Client(cluster, "c/out", "r", 0), 0, 0
        while now() < end - 3:
            time.sleep(2)
            began, take = now(), background(lambda: reader.take(0))
            time.sleep(0.25)
            tries += 1
            cluster.ask(0, "c/near", tries, 0.5, "later").result()
            answer = take.result()
            say(f"{answer} after {(answer.at - began) * 1000:.0f} ms")
            wrong += answer.value == "later"
        return wrong == 0, f"{wrong} of {tries} takes with a timeout of 0 got an item that was put 250 ms later"


run(case)
