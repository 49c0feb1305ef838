#!/usr/bin/env python3
"""`dead retry` moves a letter back to the `delay` that it came from, which is still there and has room."""

from cluster import Cluster, Verdict, require, run, until

BODY = '(in, out) { delay<"10ms", 10>(in, x) filter<"value.FIELD > 0">(x, out) }'


def case() -> Verdict:
    with Cluster(1) as c:
        c.deploy("d", BODY.replace("FIELD", "sum"))
        c.put("d/in", "writer", 1, {"n": 1}).check()
        require(until(lambda: c.call("dead-list", {"connector": "d"}).body.get("letters"), 30), "there is no letter")
        c.try_deploy("d", BODY.replace("FIELD", "n"), "--yes").check()
        retry = c.cli("dead", "retry", "d", "--all")
        return retry.code == 0 and c.take("d/out", "reader", 1).value == {"n": 1}, retry.last_line


if __name__ == "__main__":
    run(case)
