#!/usr/bin/env python3
"""A named reader gets again every item that it has not acknowledged.

It takes an item at each of four partitions, and stops with none acknowledged. The connector is undeployed, and deployed
with two partitions. Unless one of those is refused, the reader must get all four. With --control there are four again.
"""

from harness.cluster import QUEUE, Cluster, Verdict, options, require, run
from harness.services import execute

KEYS = "", -2.5, "naïve 😀", "a"  # One for each of four partitions.
READER = """
import tidelock
with tidelock.connect() as cluster:
    reader = cluster.reader("q/out", "billing")
    while isinstance(taken := reader.take(2), tidelock.Completed):
        print(ascii(taken.item.text()))"""


def case() -> Verdict:
    count = 4 if options(control=False).control else 2
    with Cluster(1) as c:

        def read() -> set[str]:
            return set(execute(c, "python", READER).check().out.splitlines())

        c.try_deploy("q", QUEUE, "--partitions", 4, "--key", "k").check()
        for index, key in enumerate(KEYS):
            c.put(f"q@{index}/in", "shop", 1, {"k": key}).check()
        require(len(first := read()) == len(KEYS), first)
        if not (change := c.cli("undeploy", "q")).code:
            change = c.try_deploy("q", QUEUE, "--partitions", count, "--key", "k")
        if change.code:
            return "billing" in change.text or "reader" in change.text, change.last_line
        again = read()
    return again == first, f"nothing was refused, and the reader got {len(again)} of its 4 unacknowledged items again"


if __name__ == "__main__":
    run(case)
