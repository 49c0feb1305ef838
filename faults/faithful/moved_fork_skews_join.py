#!/usr/bin/env python3
"""After a change, held items reach their reader as the old connector or the new would give them.

Items pass a queue and then a second stage. A branch forks off before the queue, and is waited for at the end. The
change moves that fork behind the queue, which holds 2 and 3. It may be refused. The shapes:
  join    The branch carries each item's tenfold. Both connectors pair each item with its own tenfold.
  window  The branch takes one of three credits, and each take gives one back. In the end all three must be usable.
`--control` makes the change while nothing is held.
"""

from itertools import count

from harness.cluster import Cluster, Verdict, options, require, run, say

IMPORTS = "import reo.binop;\nimport reo.fifofull;\n"
ROW = '(in, out) {{ sync(in, x) fifo<9>(x, y) transformer<"value">(y, u) {} }}'
BRANCHES = {
    "join": 'fifo1(u, v) transformer<"value * 10">(@, p) fifo<9>(p, q) binop<"[a, b]">(v, q, out)',
    "window": "fifo1(u, v) sync(v, out) fifofull<0>(v, r) fifofull<0>(r, s) fifofull<0>(s, k) syncdrain(k, @)",
}


def case() -> Verdict:
    args = options(shape=tuple(BRANCHES), control=False)
    old, new = (ROW.format(BRANCHES[args.shape].replace("@", fork)) for fork in "xy")
    if args.shape == "window":
        new = new.replace("fifo1(u, v)", "fifo<3>(u, v)")
    taken: list[object] = []
    seqs = count(1)
    with Cluster(size=1, heap="512m") as cluster:

        def change() -> bool:
            result = cluster.try_deploy("feed", new, "--yes", parts=IMPORTS)
            say(f"exit {result.code}: {result.text}")
            require(result.code == 0 or "take them first" in result.text, result.text)
            return result.code == 0

        def drain() -> None:
            while (answer := cluster.take("feed/out", "reader", next(seqs), timeoutMs=1000)).ok:
                taken.append(answer.value)

        cluster.deploy("feed", old, parts=IMPORTS)
        changed = args.control and change()
        for item in range(1, 7):
            cluster.put("feed/in", "writer", item, item, timeoutMs=2000).check()
            if item == 3:
                changed = changed or change()
                drain()
                require(changed or change(), "the change was refused with nothing held")
        if args.shape == "window":
            inside = cluster.cli("inspect", "feed").check().text
            say(inside)
            return "u->v holds 3 of 3" in inside, next(line for line in inside.splitlines() if "u->v holds" in line)
        drain()
    due = [[item, item * 10] for item in range(1, 7)]
    return taken == due, f"{due} are due, and {taken} came"


run(case)
