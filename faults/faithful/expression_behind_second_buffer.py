#!/usr/bin/env python3
"""A held item that no form of the connector would deliver is not delivered after changes.

A transformer behind a queue fails on the item, which stops the step for both readers. One change adds the same
transformer beside the way in, so that such a put is refused. The next gives the first transformer a buffer of its own.
Either may be refused. `--way once` makes both edits in one change. `--control` leaves the second edit out.
"""

from harness.cluster import Cluster, Verdict, options, require, run, say

QUEUE = "sync(in, x) fifo<9>(x, y) sync(y, out)"
TONNES = 'transformer<"value.tonnes">'
BESIDE = f"{TONNES}(x, u) fifo<9>(u, b)"
FORMS = [
    f"(in, out, a) {{ {QUEUE} {TONNES}(y, a) }}",
    f"(in, out, a, b) {{ {QUEUE} {TONNES}(y, a) {BESIDE} }}",
    f"(in, out, a, b) {{ {QUEUE} fifo<9>(y, z) {TONNES}(z, a) {BESIDE} }}",
]


def case() -> Verdict:
    args = options(control=False, way=("twice", "once"))
    with Cluster(size=1, heap="512m") as cluster:
        cluster.deploy("feed", FORMS[0])
        cluster.put("feed/in", "writer", 1, {"weight": 7}).check()
        for form in FORMS[1:2] if args.control else FORMS[1:] if args.way == "twice" else FORMS[2:]:
            change = cluster.try_deploy("feed", form, "--yes")
            say(f"exit {change.code}: {change.last_line}")
            require(change.code in (0, 1), change.text)
        other = cluster.ask(0, "feed/a", 1, 2)
        answer = cluster.take("feed/out", "reader", 1, timeoutMs=2000)
        other.result()
        say("the same put now:", cluster.put("feed/in", "writer", 2, {"weight": 7}, timeoutMs=500))
    return not answer.ok, f"the reader got {answer.value if answer.ok else 'nothing'}"


run(case)
