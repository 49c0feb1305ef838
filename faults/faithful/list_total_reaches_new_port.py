#!/usr/bin/env python3
"""A port that a change adds gets no item in a form that neither connector gives to anybody.

A `readwrite` collects records in a list, and its reader gets only their ids. The change masks the records as they come
and adds a port for the whole list. It may be refused. `--control` makes the change before the first put.
"""

from concurrent.futures import ThreadPoolExecutor

from harness.cluster import Cluster, Verdict, options, require, run, say

BODY = ('(in, out{1}) {{ transformer<"[{0}]">(in, x) readwrite<"a + b">(y, x)'
        ' transformer<"value.map(each, each.id)">(y, out) {2} }}')
OLD = BODY.format("value", "", "")
NEW = BODY.format("{'id': value.id}", ", audit", "sync(y, audit)")
PARTS = "import reo.readwrite;"


def case() -> Verdict:
    control = options(control=False).control
    with Cluster(size=1, heap="512m") as cluster:
        cluster.deploy("log", NEW if control else OLD, parts=PARTS)
        cluster.put("log/in", "writer", 1, {"id": 1, "card": "4111"}).check()
        change = cluster.try_deploy("log", NEW, "--yes", parts=PARTS)
        say(f"exit {change.code}: {change.text}")
        if change.code != 0:
            require("a total of its own" in change.text, change.text)
            return True, "the change was refused"
        with ThreadPoolExecutor() as pool:
            pool.submit(cluster.take, "log/out", "reader", 1, timeoutMs=5000)
            seen = cluster.take("log/audit", "auditor", 1, timeoutMs=5000).check().value
    return "card" not in str(seen), f"the new port got {seen}"


run(case)
