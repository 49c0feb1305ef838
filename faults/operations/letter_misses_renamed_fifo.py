#!/usr/bin/env python3
"""A connector is mended by a transformer between a fifo and the failing filter, which renames the fifo. Its items would
go with it, and so `dead retry` moves its letters there too."""

from harness.cluster import Cluster, Verdict, require, run, until

BEFORE = '(in, out) { fifo<10>(in, x) filter<"value.sum > 0">(x, out) }'
AFTER = """(in, out) { fifo<10>(in, w) transformer<"{'sum': value.n}">(w, x) filter<"value.sum > 0">(x, out) }"""


def case() -> Verdict:
    with Cluster(1) as c:
        c.deploy("d", BEFORE)
        c.put("d/in", "writer", 1, {"n": 1}).check()
        require(until(lambda: c.call("dead-list", {"connector": "d"}).body.get("letters"), 30), "there is no letter")
        c.try_deploy("d", AFTER, "--yes").check()
        retry = c.cli("dead", "retry", "d", "--all")
        return retry.code == 0 and c.take("d/out", "reader", 1).value == {"sum": 1}, retry.last_line


if __name__ == "__main__":
    run(case)
