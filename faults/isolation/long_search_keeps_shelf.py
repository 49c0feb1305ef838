#!/usr/bin/env python3
""""Costly filters or large joins hold up no other connector." One connector passes a 600 KB item through five
transformers and then a chain of costly filters. Another only stamps items of 800 KB with four cheap transformers.
Its puts must not wait over 2 s. With `--control` it has two, whose results stay below 2 MiB."""

import time

from harness.cluster import Cluster, Verdict, background, now, options, run, say


def stamps(count: int) -> str:
    return " ".join(f"transformer<\"value + '{i}'\">(x[{i}], x[{i + 1}])" for i in range(count))


def case() -> Verdict:
    args = options(control=False, filters=400)
    last, own = 5 + args.filters, 2 if args.control else 4
    scans = " ".join(f"filter<\"!value.matches('[a-z]+@{i}')\">(x[{i}], x[{i + 1}])" for i in range(5, last))
    with Cluster() as c:
        c.deploy("scan", f"(in, out) {{ sync(in, x[0]) {stamps(5)} {scans} fifo<100>(x[{last}], out) }}", c.site_of(0))
        c.deploy("other", f"(in) {{ sync(in, x[0]) {stamps(own)} }}", c.site_of(0))
        waits: list[float] = []

        def put() -> None:
            began = now()
            c.put("other/in", "crane", len(waits) + 1, "y" * 800_000, timeoutMs=50_000, done=len(waits)).check()
            waits.append(now() - began)
            time.sleep(0.1)

        for _ in range(20):
            put()
        began = now()
        scan = background(lambda: c.put("scan/in", "customs", 1, "x" * 600_000, timeoutMs=45_000))
        while not scan.done():
            put()
        say(f"the costly put took {scan.result().at - began:.1f} s: {scan.result()}")
    longest = max(waits[20:])
    return longest <= 2, f"the other connector made {len(waits) - 20} puts, and the longest waited {longest:.1f} s"


run(case)
