#!/usr/bin/env python3
"""A held item that neither connector would deliver is not delivered after a change.

A transformer for a second reader fails on the item, which stops the step for both readers. The change moves it from
behind the queue to before it, and may be refused. `--control` makes no change.
"""

from harness.cluster import Cluster, Verdict, options, require, run, say

BODY = '(in, out, {1}) {{ sync(in, x) fifo<9>(x, y) sync(y, out) transformer<"value.tonnes">({0}, {1}) }}'


def case() -> Verdict:
    control = options(control=False).control
    with Cluster(size=1, heap="512m") as cluster:
        cluster.deploy("feed", BODY.format("y", "a"))
        cluster.put("feed/in", "writer", 1, {"weight": 7}).check()
        if not control:
            change = cluster.try_deploy("feed", BODY.format("x", "b"), "--yes")
            say(f"exit {change.code}: {change.text}")
            require(change.code == 0 or "take them first" in change.text, change.text)
        answer = cluster.take("feed/out", "reader", 1, timeoutMs=1000)
    return not answer.ok, f"the reader got {answer.value if answer.ok else 'nothing'}"


run(case)
