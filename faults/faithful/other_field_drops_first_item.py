#!/usr/bin/env python3
"""A bad put is refused, and costs no acknowledged item: only the one at fault is blamed (docs/semantics.md).

A `readwrite` sums amounts and keeps the latest price, a text that its reader parses. The first record has no price
yet. Then comes one whose amount is a text, and then three good ones. The sum must be that of the four good records.
`--control` leaves the bad put out.
"""

from harness.cluster import Cluster, Verdict, options, run, say

BODY = """(in, out) { readwrite<"{'price': b.price, 'amount': a.amount + b.amount}">(m, in)
transformer<"{'price': int(value.price), 'amount': value.amount}">(m, out) }"""


def case() -> Verdict:
    control = options(control=False).control
    with Cluster(1, heap="256m") as c:
        c.deploy("c", BODY, parts="import reo.readwrite;")
        c.put("c/in", "first", 1, {"price": "", "amount": 100}).check()
        if not control:
            say("the bad put:", c.put("c/in", "bad", 1, {"price": "25", "amount": "7"}, timeoutMs=2000))
        puts = [c.put("c/in", "good", seq, {"price": "25", "amount": 1}, timeoutMs=2000).outcome for seq in (1, 2, 3)]
        take = c.take("c/out", "reader", 1, timeoutMs=2000)
        dead = c.drain("c/dead-letter")[0]
    right = take.value == {"price": 25, "amount": 103}
    return right, f"the good puts were {puts}, the take got {take}, and the dead letters are {dead}"


run(case)
