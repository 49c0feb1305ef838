#!/usr/bin/env python3
"""Dead letters say why, and are retried or dropped exactly once while servers are killed. There are more than lie in
the heap, and their fifo is split over two sites and too short for them all."""

import json
import time

from harness.cluster import Cluster, Json, Verdict, background, options, require, run, until

BODY = '(in, out) { fifo<ROOM>(in, x) filter<"TEST">(x, y) fifo<LAST>(y, out) }'
RULES = '[{nodes: "in", site: a}, {nodes: "*", site: b}]'


def case() -> Verdict:
    args = options(letters=5000, bytes=1500, kills=2)
    items = [{"n": n, "load": "x" * args.bytes} for n in range(args.letters)]
    with Cluster() as c:

        def deploy(test: str, last: int = 100_000) -> None:
            body = BODY.replace("LAST", str(last)).replace("ROOM", str(args.letters // 2)).replace("TEST", test)
            c.try_deploy("d", body, "--yes", rules=RULES).check()

        def letters() -> list[Json]:
            return list(json.loads(c.cli("dead", "list", "d", "--json").check().out)["letters"])

        def take(port: str, count: int) -> list[Json]:
            result = c.cli("take", f"d/{port}", "--count", count, "--timeout", "30s").check()
            return [json.loads(line) for line in result.out.splitlines()]

        deploy("value.sum > 0")
        c.cli("put", "d/in", feed=c.file("feed.jsonl", "".join(json.dumps(item) + "\n" for item in items))).check()
        require(until(lambda: len(letters()) == len(items), 30), "the items did not become letters")
        first = letters()
        checks = {"listed": [letter["value"] for letter in first] == items}
        checks["cause"] = (first[0]["buffer"], first[0]["expression"]) == ("in->x", "value.sum > 0")
        checks["error"] = "'sum'" in first[0]["error"] and first[0]["at"].startswith(time.strftime("%Y", time.gmtime()))
        checks["port"] = take("dead-letter", 1) == items[:1]
        c.cli("dead", "drop", "d", first[2]["id"], first[-1]["id"]).check()
        checks["twice"] = c.cli("dead", "drop", "d", first[2]["id"]).code == 1
        c.cli("dead", "retry", "d", first[1]["id"]).check()
        rest = [*items[3:-1], items[1]]
        checks["fails again"] = until(lambda: [letter["value"] for letter in letters()] == rest, 10)
        checks["ids"] = (now := letters())[:-1] == first[3:-1] and now[-1]["id"] != first[1]["id"]

        deploy("value.n >= 0", last=1)
        checks["full"] = c.cli("dead", "retry", "d", "--all").code == 1
        taken = take("out", len(rest) - len(letters()))
        deploy("value.n >= 0")
        for kill in range(args.kills):
            retry = background(lambda: c.cli("dead", "retry", "d", "--all"))
            taken += take("out", 1) if kill == 0 else []
            c.stop(c.leader("d", "x") if kill % 2 else 0, "kill")
            c.up().check()
            retry.result()
        c.await_health()
        require(until(lambda: c.cli("dead", "retry", "d", "--all").code == 0, 30), "the letters do not go back")
        checks["once"] = taken + take("out", len(rest) - len(taken)) == rest
        checks["none left"] = not letters() and c.take("d/out", "last", 1, timeoutMs=500).status == 409
    return all(checks.values()), f"wrong: {[name for name, right in checks.items() if not right]}"


if __name__ == "__main__":
    run(case)
