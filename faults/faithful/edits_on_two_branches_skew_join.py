#!/usr/bin/env python3
"""After a change, held items reach their reader as the old connector or the new would give them.

Each item goes into two queues, and a `binop` joins them. They hold 1, 2 and 3. The change drops 2 from both branches:
by a filter before one queue, and by a filter behind the other. It may be refused. Both connectors pair each item with
itself. `--control` makes the change while nothing is held.
"""

from harness.cluster import Cluster, Verdict, options, require, run, say

IMPORTS = "import reo.binop;\n"
FORM = '(in, out) {{ {0}(in, x) fifo<9>(x, y) sync(in, p) fifo<9>(p, q) {0}(q, t) binop<"[a, b]">(y, t, out) }}'


def case() -> Verdict:
    args = options(control=False)
    with Cluster(size=1, heap="512m") as cluster:
        cluster.deploy("feed", FORM.format("sync"), parts=IMPORTS)
        for item in range(1, 7):
            if item == (1 if args.control else 4):
                change = cluster.try_deploy("feed", FORM.format('filter<"value != 2">'), "--yes", parts=IMPORTS)
                say(f"exit {change.code}: {change.text}")
                require(change.code == 0 or "take them first" in change.text, change.text)
            cluster.put("feed/in", "writer", item, item, timeoutMs=2000).check()
        taken = cluster.drain("feed/out")[0]
    due = [[[item, item] for item in range(1, 7) if item != dropped] for dropped in (0, 2)]
    return taken in due, f"each item is due with itself, and {taken} came"


run(case)
