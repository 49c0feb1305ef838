#!/usr/bin/env python3
"""Puts that failed behind a rejected value never happen (clients.md: they "fail too, without having happened").

A Python writer that keeps its outcomes pipelines a value that is not JSON and three good ones to a high input. All
four fail. It is opened again, as the docs ask, and puts one other value. Only that value may arrive.
With `--port low` it puts to the low input, whose requests are not saved.
"""

from harness import services
from harness.cluster import Cluster, Verdict, options, require, run

WRITER = """
import sys, tidelock
with tidelock.connect() as cluster:
    writer = cluster.writer(sys.argv[1], "crane", keep_outcomes=True)
    for put in [writer.submit(value) for value in (tidelock.Payload.json("{oops"), "a", "b", "c")]:
        try:
            print(put.result())
        except tidelock.TidelockError as error:
            print(error.code.name)
    print(type(cluster.writer(sys.argv[1], "crane", keep_outcomes=True).put("other")).__name__)
"""


def case() -> Verdict:
    given = options(port=("high", "low"))
    with Cluster(1, heap="512m") as c:
        c.deploy("gate", "(high, low, out) { prioritymerger(high, low, x) fifo<10>(x, out) }")
        told = services.execute(c, "python", WRITER, f"gate/{given.port}").check().out.split()
        require(told == ["BAD_REQUEST"] * 4 + ["Completed"], told)
        items = c.drain("gate/out")[0]
        return items == ["other"], f"only the put of 'other' was reported as done, and {items} arrived"


if __name__ == "__main__":
    run(case)
