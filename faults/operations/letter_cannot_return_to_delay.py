#!/usr/bin/env python3
"""`dead retry` moves letters to the tail of the `delay` that they came from, as far as it has room, and they wait there
afresh. The delay is empty at one retry, and holds an item at another."""

from harness.cluster import Cluster, Verdict, now, require, run, until

BODY = '(in, out) { delay<"TIME", 3>(in, x) filter<"value.FIELD > 0">(x, out) }'
RULES = '[{nodes: "out", site: a}, {nodes: "*", site: b}]'


def case() -> Verdict:
    with Cluster() as c:

        def deploy(time: str, field: str) -> None:
            c.try_deploy("d", BODY.replace("TIME", time).replace("FIELD", field), "--yes", rules=RULES).check()

        def letters() -> list[str]:
            return [letter["id"] for letter in c.call("dead-list", {"connector": "d"}).check().body["letters"]]

        def retry() -> tuple[int, int]:
            outcome = c.call("dead-retry", {"connector": "d", "ids": letters()}).check().body
            return outcome["done"], outcome["stayed"]

        deploy("10ms", "sum")
        for n in 1, 2, 3:
            c.put("d/in", "writer", n, {"n": n}).check()
        require(until(lambda: len(letters()) == 3, 30), "the items did not become letters")
        deploy("1h", "n")
        c.put("d/in", "writer", 4, {"n": 4}).check()
        if (outcome := retry()) != (2, 1):
            return False, f"with room for 2 letters, {outcome[0]} went back and {outcome[1]} stayed"
        checks = {"wait": c.take("d/out", "early", 1, timeoutMs=500).status == 409}
        checks["full"] = c.put("d/in", "writer", 5, {"n": 5}, timeoutMs=500).status == 409
        deploy("3s", "n")
        checks["order"] = [c.take("d/out", "reader", seq).check().value["n"] for seq in (1, 2, 3)] == [4, 1, 2]
        began = now()
        checks["empty"] = retry() == (1, 0) and c.take("d/out", "reader", 4).value == {"n": 3}
        checks["afresh"] = now() >= began + 3
        checks["once"] = not letters() and not c.drain("d/out")[0]
    return all(checks.values()), f"wrong: {[name for name, right in checks.items() if not right]}"


if __name__ == "__main__":
    run(case)
