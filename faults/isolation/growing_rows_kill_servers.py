#!/usr/bin/env python3
"""Groups and jobs that began small grow by large items: the second of three partners, errors, or results that wait
behind a failed job of their key. Together they outgrow the heap, yet all get in, are listed by key and leave."""

import json
from collections.abc import Iterable

from harness.cluster import Cluster, Json, Verdict, options, require, run

BODY = """(a[1..3], all, late, in, work, result, out, failed) {
  join<"value.key", "1h", 10000>(a[1..3], all, late)
  jobs<"value.key", "1h", TRIES, 10000>(in, work, result, out, failed)
}"""
LOAD = "x" * 1_000_000


def case() -> Verdict:
    args = options(by=("partners", "errors", "results"), count=400)
    with Cluster(1, "256m") as c:

        def put(port: str, values: Iterable[Json]) -> None:
            c.cli("put", f"g/{port}", feed="".join(json.dumps(value) + "\n" for value in values)).check()

        def ticket(seq: int) -> object:
            return (c.take("g/work", "worker", seq, done=seq - 1, timeoutMs=3000).value or {}).get("ticket")

        c.deploy("g", BODY.replace("TRIES", "1" if args.by == "results" else "2"))
        numbers = range(1, args.count + 1)
        large: Iterable[Json]
        if args.by == "partners":
            put("a[1]", ({"key": key} for key in numbers))
            port, large = "g/a[2]", ({"key": key, "load": LOAD} for key in numbers)
        elif args.by == "errors":
            put("in", ({"key": key} for key in numbers))
            tickets = list(map(ticket, numbers))
            port, large = "g/result", ({"ticket": each, "error": LOAD} for each in tickets)
        else:
            put("in", ({"key": 0} for _ in numbers))
            put("result", [{"ticket": ticket(1), "error": "no"}])
            port, large = "g/result", ({"ticket": ticket(seq), "value": LOAD} for seq in numbers[1:])
        for seq, value in enumerate(large, 1):
            if not (answer := c.put(port, "writer", seq, value, done=seq - 1, timeoutMs=3000)).ok:
                c.explain_deaths()
                return False, f"put {seq} is {answer.outcome}; {c.dead()} servers died"
        listed = c.cli("inspect", "g", "--key", "0" if args.by == "results" else "99", "--json").check()
        require(LOAD in listed.out, "inspect does not list the item")
        if args.by == "partners":
            put("a[3]", ({"key": key} for key in reversed(numbers)))
        elif args.by == "errors":
            put("result", [{"ticket": ticket(args.count + seq), "error": "no"} for seq in numbers])
        else:
            c.take("g/failed", "reader", 1).check()
        port = {"partners": "g/all", "errors": "g/failed", "results": "g/out"}[args.by]
        whole = sum(LOAD in json.dumps(c.take(port, "r", n, done=n - 1).value) for n in range(1, seq + 1))
        c.explain_deaths()
        return whole == seq and not c.dead(), f"{whole} of {seq} large items have left"


if __name__ == "__main__":
    run(case)
