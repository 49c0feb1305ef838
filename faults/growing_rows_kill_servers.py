#!/usr/bin/env python3
"""Groups and jobs that began small grow by large items: the second of three partners, errors, or results that wait
behind a failed job of their key. Their writer may be held back until there is room, but no server dies."""

import json
from collections.abc import Iterable

from cluster import Cluster, Json, Verdict, options, run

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
            port, large = "g/result", ({"ticket": each, "error": LOAD, "retryMs": 600_000} for each in tickets)
        else:
            put("in", ({"key": 0} for _ in numbers))
            put("result", [{"ticket": ticket(1), "error": "no"}])
            port, large = "g/result", ({"ticket": ticket(seq), "value": LOAD} for seq in numbers[1:])
        for seq, value in enumerate(large, 1):
            if not (answer := c.put(port, "writer", seq, value, done=seq - 1, timeoutMs=3000)).ok:
                break
        c.explain_deaths()
        if answer.ok or c.dead():
            return answer.ok, f"put {seq} is {answer.outcome}; {c.dead()} servers died"
        if args.by == "partners":
            put("a[3]", ({"key": key} for key in range(1, seq)))
            went_on = len(c.drain("g/all")[0]) == seq - 1 and c.put(port, "writer", seq + 1, value).ok
        else:
            went_on = c.take("g/failed", "reader", 1).ok and len(c.drain("g/out")[0]) == seq - 1
            went_on = went_on and ticket(seq + 2) is not None
        c.explain_deaths()
        return went_on, f"put {seq} was held back, and all went on afterwards: {went_on}"


if __name__ == "__main__":
    run(case)
