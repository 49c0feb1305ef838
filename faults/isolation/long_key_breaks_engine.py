#!/usr/bin/env python3
"""No item within the limits breaks a shard's engine, and bad puts are refused (docs/promises.md, 6).

A join is full, and an item waits to enter whose key is a number of 1,000 digits, as many as an item may have.
Forty texts are put to be added to the group's amount. Each must be refused, and a number must then get its sum.
With --control the key has 990 digits.
"""

import time
from collections import Counter

from harness.cluster import Cluster, Verdict, options, run, say

BODY = """(in[1..2], late, add, out) { join<"value.id", "1h", 1>(in[1..2], ok, late)
  binop<"a + b.items[1].amount">(add, ok, sum) fifo<10>(sum, out) }"""


def case() -> Verdict:
    key = int("7" * (990 if options(control=False).control else 1000))
    with Cluster(1, heap="256m") as c:
        c.deploy("c", BODY, parts="import reo.binop;")
        for port in "c/in[1]", "c/in[2]":
            c.put(port, "writer", 1, {"id": 1, "amount": 1}).check()
        c.ask(0, "c/in[1]", 1, 20, {"id": key})
        time.sleep(0.3)
        outcomes: Counter[str] = Counter()
        for number in range(40):
            outcomes[c.put("c/add", f"bad-{number}", 1, "100", timeoutMs=500).outcome] += 1
            time.sleep(0.05)
        good = c.put("c/add", "good", 1, 100, timeoutMs=2000)
        say(c.cli("status").text)
    return outcomes == {"refused": 40} and good.ok, f"the texts ended as {dict(outcomes)}, and the number as {good}"


if __name__ == "__main__":
    run(case)
