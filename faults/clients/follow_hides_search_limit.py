#!/usr/bin/env python3
"""`take --follow` waits until its timeout or Ctrl-C, and a refusal has the exit code 1 (docs/cli.md). Past the limit of
the search, a request is refused with that cause (CHANGELOG.md).

A stored order needs 20 workers, and 19 wait, so the search runs past its limit. The first is `take --follow`, with no
timeout. It must go on, or fail and name the cause. With `--control` it takes one item.
"""

import time

from harness.cluster import Cluster, Verdict, options, run
from harness.services import finish_or_none

BODY = """(in, w[1..20]) { fifo1(in, m) for i = 1..20 { sync(m, t[i]) xrouter(t[i], p[i], q[i])
  filter<"value > 0">(p[i], a[i]) filter<"value > 0">(q[i], b[i])
  xrouter(a[i], v[1..10]) xrouter(b[i], v[11..20]) sync(v[i], w[i]) } }"""


def case() -> Verdict:
    args = options(control=False)
    with Cluster(1, heap="512m") as c:
        c.deploy("c", BODY, parts="import reo.xrouter;")
        reader = c.start("take", "c/w[1]", *[] if args.control else ["--follow"])
        time.sleep(5)
        for worker in range(2, 20):
            c.ask(0, f"c/w[{worker}]", 1, 60)
        time.sleep(1)
        c.put("c/in", "writer", 1, 1).check()
        ended = finish_or_none(reader, 30)
    if ended is None:
        return True, "the command still waits"
    named = "past its limit" in ended.last_line
    return ended.code == 1 and named, f"the command ended with {ended.code}, after: {ended.last_line}"


run(case)
