#!/usr/bin/env python3
"""`top` gives a connector's `bufferedItems`. Two items wait in one open group of a `join`, so it must say 2."""

import json

from harness.cluster import Cluster, Verdict, require, run, until


def case() -> Verdict:
    with Cluster(1, "256m") as c:
        c.deploy("c", '(in[1..3], out, late) { join<"value", "1h", 9>(in[1..3], out, late) }')
        for port in "c/in[1]", "c/in[2]":
            c.put(port, "writer", 1, 7).check()

        def buffered() -> int:
            return sum(row["bufferedItems"] or 0 for row in json.loads(c.cli("top", "--json").out)["connectors"])

        require(until(buffered, 20), "top shows no items")
        items = buffered()
    return items == 2, f"top counts {items} of 2 items"


run(case)
