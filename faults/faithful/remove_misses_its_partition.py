#!/usr/bin/env python3
"""A resource whose `remove` has completed is not booked afterwards, and some put can remove it.

The pool is partitioned by terminal, so its resources do not lie in the partitions of their ids. A deploy that refuses
this and names `remove` is right too."""

from harness.cluster import Cluster, Verdict, run

BODY = """(add, remove, ask, booked) {
  pool<"value.id", "a.terminal == b.terminal", 1000>(add, remove, ask, got) fifo<10>(got, booked)
}"""
PARTITIONS = "--partitions", 4, "--key", "terminal"


def case() -> Verdict:
    with Cluster(1) as c:
        if (deployed := c.try_deploy("quay", BODY, *PARTITIONS, "--independent")).code == 1:
            return "remove" in deployed.text, deployed.last_line
        c.cli("put", "quay/add", '{"id": "B1", "terminal": "north"}').check()
        routed = c.cli("put", "quay/remove", '"B1"')
        if routed.code != 0:
            for index in range(4):
                c.put(f"quay@{index}/remove", "yard", 1, "B1")
        c.cli("put", "quay/ask", '{"terminal": "north"}', "--timeout", "1s")
        booked = c.cli("take", "quay/booked", "--timeout", "1s").out.strip()
    return not booked, f"after a remove that exited with {routed.code}, a request booked {booked or 'nothing'}"


if __name__ == "__main__":
    run(case)
