#!/usr/bin/env python3
""""Costly filters or large joins hold up no other connector." One connector passes a 600 KB item through five
transformers and then a chain of costly filters. Another connector has one such filter, and gets items of 200 KB.
Its puts must not wait over 2 s. With `--control` there are two transformers, whose results stay below 2 MiB."""

import time

from harness.cluster import Cluster, Verdict, background, now, options, run, say


def case() -> Verdict:
    args = options(control=False, filters=400, seconds=45)
    first = 2 if args.control else 5
    stamps = " ".join(f"transformer<\"value + '{i}'\">(x[{i}], x[{i + 1}])" for i in range(first))
    last = first + args.filters
    scans = " ".join(f"filter<\"!value.matches('[a-z]+@{i}')\">(x[{i}], x[{i + 1}])" for i in range(first, last))
    with Cluster() as c:
        c.deploy("scan", f"(in, out) {{ sync(in, x[0]) {stamps} {scans} fifo<100>(x[{last}], out) }}", c.site_of(0))
        one = """(in, out) { filter<"!value.matches('[a-z]+@')">(in, x) fifo<1000>(x, out) }"""
        c.deploy("other", one, c.site_of(0))
        waits: list[float] = []

        def put() -> None:
            began = now()
            c.put("other/in", "crane", len(waits) + 1, "y" * 200_000, timeoutMs=50_000).check()
            waits.append(now() - began)
            time.sleep(0.1)

        for _ in range(20):
            put()
        began = now()
        scan = background(lambda: c.put("scan/in", "customs", 1, "x" * 600_000, timeoutMs=args.seconds * 1000))
        while not scan.done():
            put()
        say(f"the costly put took {scan.result().at - began:.1f} s: {scan.result()}")
    longest = max(waits[20:])
    return longest <= 2, f"the other connector made {len(waits) - 20} puts, and the longest waited {longest:.1f} s"


if __name__ == "__main__":
    run(case)
