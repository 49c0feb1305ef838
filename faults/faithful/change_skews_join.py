#!/usr/bin/env python3
"""After a change, held items reach their reader as the old connector or the new would give them.

A queue holds 1 and 2 when it is changed. The change may be refused. Then 3 and 4 are put, and all is taken. The shapes:
  join      A second queue beside it carries each item's tenfold, and a `binop` joins the two.
  window    A ring of two tokens lets two items in at a time, and each take gives a token back.
  full      The same with a queue of two places.
  loop      A second queue and its join are added inside a loop, which a put at `again` would send an item round.
  approval  Each item needs a put at `ok`. That moves from the queue's exit to its entrance.
`--control` makes the change while the queue is empty.
"""

from collections.abc import Sequence

from harness.cluster import Cluster, Verdict, options, require, run, say

IMPORTS = "import reo.binop;\nimport reo.fifofull;\nimport reo.xrouter;\n"
QUEUE = "sync(in, x) fifo<10>(x, y)"
LOOP = f"(in, again, out) {{{{ {QUEUE} xrouter(z, out, r) syncdrain(r, again) fifo<10>(r, x) {{}} }}}}"
FORMS = {
    "join": (
        f'(in, out) {{ {QUEUE} transformer<"[value, value * 10]">(y, out) }}',
        f'(in, out) {{ {QUEUE} transformer<"value * 10">(x, p) fifo<10>(p, q) binop<"[a, b]">(y, q, out) }}',
    ),
    "window": (
        f"(in, out) {{ {QUEUE} sync(y, out) }}",
        f"(in, out) {{ {QUEUE} sync(y, out) fifofull<0>(y, r) fifofull<0>(r, k) syncdrain(k, x) }}",
    ),
    "full": (
        "(in, out) { sync(in, x) fifo<2>(x, y) sync(y, out) }",
        "(in, out) { sync(in, x) fifo<2>(x, y) sync(y, out) fifofull<0>(y, r) fifofull<0>(r, k) syncdrain(k, x) }",
    ),
    "loop": (LOOP.format("sync(y, z)"), LOOP.format("sync(y, z) fifo<10>(x, q) syncdrain(y, q)")),
    "approval": (
        f"(in, ok, out) {{ {QUEUE} sync(y, out) syncdrain(y, ok) }}",
        f"(in, ok, out) {{ {QUEUE} sync(y, out) syncdrain(x, ok) }}",
    ),
}


def case() -> Verdict:
    args = options(shape=tuple(FORMS), control=False)
    old, new = FORMS[args.shape]
    with Cluster(size=1, heap="512m") as cluster:
        cluster.deploy("feed", old, parts=IMPORTS)
        if args.control:
            cluster.try_deploy("feed", new, "--yes", parts=IMPORTS).check()
        put: list[int] = []
        taken: list[object] = []
        takes = 0
        for batch in (1, 2), (3, 4):
            for item in batch:
                answer = cluster.put("feed/in", "writer", item, item, timeoutMs=500)
                put += [item] * answer.ok
            if batch[0] == 1 and not args.control:
                change = cluster.try_deploy("feed", new, "--yes", parts=IMPORTS)
                say(f"exit {change.code}: {change.text}")
                require(change.code == 0 or "take them first" in change.text, change.text)
            while (answer := cluster.take("feed/out", "reader", takes := takes + 1, timeoutMs=1000)).ok:
                taken.append(answer.value)
        say(cluster.cli("why", "feed/out").text)
    expected: dict[str, Sequence[object]] = {"join": [[item, item * 10] for item in put], "approval": []}
    due = expected.get(args.shape, put)
    return taken == due, f"{put} were acknowledged, {due} are due, and {taken} came"


run(case)
