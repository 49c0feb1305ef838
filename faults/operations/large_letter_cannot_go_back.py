#!/usr/bin/env python3
"""A dead letter of any size is listed with its value and goes back: an item of 2 MiB, and a join's group of 14 MB."""

import json

from harness.cluster import Cluster, Json, Verdict, options, require, run, until

BODY = """(in, a[1..7], p[1..2], late) {
  fifo<9>(in, x[1])
  join<"value.k", "1h", 9>(a[1..7], x[2], late)
  { filter<"TEST">(x[i], p[i]) | i : <1..2> }
}"""


def case() -> Verdict:
    single, part = "x" * ((2 << 20) - 2), {"k": 1, "pad": "x" * 2_000_000}
    wanted = [single, {"key": 1, "items": [part] * 7}]
    with Cluster(heap=options(heap="1g").heap) as c:

        def letters() -> list[Json]:
            return list(json.loads(c.cli("dead", "list", "d", "--json", heap=None).check().out)["letters"])

        c.deploy("d", BODY.replace("TEST", "value.missing"))
        c.put("d/in", "writer", 1, single).check()
        for port in range(1, 8):
            c.put(f"d/a[{port}]", "writer", 1, part).check()
        require(until(lambda: len(letters()) == 2, 30), "the items did not become letters")
        listed = [letter["value"] for letter in letters()] == wanted
        c.try_deploy("d", BODY.replace("TEST", "true"), "--yes").check()
        retry = c.cli("dead", "retry", "d", "--all", heap=None)
        back = [item for port in (1, 2) for item in c.drain(f"d/p[{port}]")[0]] == wanted and not letters()
        return listed and back and not c.dead(), f"listed whole: {listed}; back: {back}; {retry.last_line}"


if __name__ == "__main__":
    run(case)
