#!/usr/bin/env python3
"""Bad items that fill a `jobs` or a `join` are reported, and `dead add` frees it (docs/semantics.md).

Each of two places holds texts where numbers are meant. The producers are mended, and their numbers wait to enter. Then
numbers are put to be added to the outputs. Once both texts are set aside, the next must get its sum. With
`--bad results` only the worker gave texts. With `--control` the buffer has room.
"""

from harness import keyed_sums
from harness.cluster import Cluster, Verdict, options, run


def case() -> Verdict:
    args = options(bad=("jobs", "groups", "results"), control=False)
    places = 10 if args.control else 2
    with Cluster(1, heap="256m") as c:

        def produce(seq: int, number: int | str) -> None:
            if args.bad == "groups":
                for port in "c/in[1]", "c/in[2]":
                    c.put(port, "writer", seq, {"id": seq, "n": number}, timeoutMs=20_000)
            elif c.put("c/in", "writer", seq, number if args.bad == "jobs" else seq, timeoutMs=20_000).ok:
                keyed_sums.work(c, seq, number * 2)

        if args.bad == "groups":
            keyed_sums.deploy_join(c, places, "a + b.items[0].n + b.items[1].n")
        else:
            keyed_sums.deploy_jobs(c, places)
        produce(1, "x")
        produce(2, "y")
        texts = ["x", "y"] if args.bad == "groups" else ["xx", "yy"]
        return keyed_sums.good_put_gets_through(c, texts, lambda: produce(3, 3))


run(case)
