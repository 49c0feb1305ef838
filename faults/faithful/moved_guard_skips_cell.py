#!/usr/bin/env python3
"""A change lets no item in a cell reach a reader that the old connector and the new would both keep it from.

A filter and a syncdrain form a guard that passes only positive items. It is behind a `variable` that holds -1, and one
change moves it before that cell. The change may be refused. `--holder` picks the cell, and `--control` a fifo1.
"""

from harness.cluster import Cluster, Verdict, options, require, run, say

BODY = '(in, out) {{ sync(in, x) {0}(x, y) sync(y, out) filter<"value > 0">({1}, g) syncdrain({1}, g) }}'


def case() -> Verdict:
    args = options(holder=("variable", "syncfifo1"), control=False)
    holder = "fifo1" if args.control else args.holder
    parts = "" if args.control else f"import reo.{holder};"
    flags = ["--yes"] if holder == "variable" else ["--yes", "--force"]  # The others can deadlock.
    with Cluster(size=1, heap="512m") as cluster:
        cluster.try_deploy("feed", BODY.format(holder, "y"), *flags, parts=parts).check()
        cluster.put("feed/in", "writer", 1, -1).check()
        require(cluster.take("feed/out", "early", 1, timeoutMs=500).outcome == "refused", "the old guard passed it")
        change = cluster.try_deploy("feed", BODY.format(holder, "x"), *flags, parts=parts)
        say(f"exit {change.code}: {change.text}")
        require(change.code in (0, 1), change.text)
        answer = cluster.take("feed/out", "reader", 1, timeoutMs=1000)
        require(not cluster.put("feed/in", "writer", 2, -2, timeoutMs=500).ok or change.code, "the new guard passed it")
    return not answer.ok, f"the reader got {answer}"


run(case)
