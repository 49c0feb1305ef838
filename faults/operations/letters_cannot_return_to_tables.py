#!/usr/bin/env python3
"""`dead retry` returns letters to each output of a `join` and of a `jobs`, and to a cell, after two changes that both
rename things. They leave once, behind what was there, and the jobs of their key go on in order."""

import json

from harness.cluster import Cluster, Json, Verdict, require, run, until

BODY = """(a[1..2], in, work, result, put, p[1..5]) {
  join<"value.k", "1s", 9>(a[1..2], X[1], X[2])
  jobs<"value.k", "1h", 1, 9>(in, work, result, X[3], X[4])
  hold(put, X[5])
  { filter<"TEST">(X[i], p[i]) | i : <1..5> }
}
hold(a?, b!) { #RBA {a, ~b} $m = null, $m' = a  {~a, b} $m != null, b = $m, $m' = null }"""


def case() -> Verdict:
    with Cluster() as c:

        def deploy(node: str, test: str) -> None:
            c.try_deploy("d", BODY.replace("TEST", test).replace("X", node), "--yes").check()

        def letters() -> list[str]:
            return [letter["id"] for letter in json.loads(c.cli("dead", "list", "d", "--json").out)["letters"]]

        def pair(n: int) -> None:
            for port in "a[1]", "a[2]":
                c.put(f"d/{port}", "pairs", n, {"k": n}).check()

        def job(n: int, result: Json) -> None:
            c.put("d/in", "writer", n, {"k": 0, "n": n}).check()
            ticket = c.take("d/work", "worker", n).check().value["ticket"]
            c.put("d/result", "worker", n, {"ticket": ticket, **result}).check()

        deploy("x", "value.missing")
        pair(1)
        c.put("d/a[1]", "single", 1, {"k": 9}).check()
        job(1, {"value": 0})
        job(2, {"error": 0})
        c.put("d/put", "writer", 1, {"k": 5}).check()
        require(until(lambda: len(letters()) == 5, 30), "the items did not become letters")
        deploy("y", "true")
        deploy("z", "true")
        pair(2)
        job(3, {"value": 0})
        job(4, {"error": 0})
        c.cli("dead", "retry", "d", "--all").check()
        got = [[item.get("job", item) for item in c.drain(f"d/p[{port}]")[0]] for port in range(1, 6)]
        numbers = [[item.get("n") or item.get("key") or item["k"] for item in items] for items in got]
        return numbers == [[2, 1], [9], [3, 1], [2, 4], [5]] and not letters(), f"the ports gave {numbers}"


if __name__ == "__main__":
    run(case)
