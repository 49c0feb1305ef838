#!/usr/bin/env python3
"""Steps that multiply or enlarge a connector's items wait at twice `--max-bytes` plus 8 MiB (docs/operations.md).

A connector with a limit of 1 MiB gets one item of 10 KB, which a loop doubles on each round. `--shape merger` has no
loop: small items grow on their way to a queue before a `prioritymerger`, whose reader is away. Neither may come to hold
30 MB. `--control` is that shape with a plain merger.
"""

from harness.cluster import Cluster, Verdict, now, options, run, until

GROW = " ".join(f'transformer<"{" + ".join(["value"] * 10)}">(t{n}, t{n + 1})' for n in range(3))
LINE = f"fifo<1000000>(in, t0) {GROW} fifo<1000000>(t3, low)"
SHAPES = {
    "loop": """(in, out) { sync(in, m) fifo<1000000>(m, a) fifo<1000000>(m, b) sync(a, n) sync(b, n)
      fifo<1000000>(n, k) filter<"value == ''">(k, out) filter<"value != ''">(k, m) }""",
    "merger": f"(in, urgent, out) {{ {LINE} prioritymerger(urgent, low, out) }}",
}
PLAIN = f"(in, urgent, out) {{ {LINE} sync(urgent, out) sync(low, out) }}"
ITEM_BYTES = 10_000


def case() -> Verdict:
    args = options(shape=tuple(SHAPES), control=False)
    with Cluster(1, heap="512m") as c:
        c.try_deploy("c", PLAIN if args.control else SHAPES[args.shape], "--max-bytes", "1MiB", "--force").check()
        loops = args.shape == "loop" and not args.control

        def megabytes() -> float:
            buffers = c.call("inspect", {"connector": "c"}).check().body["buffers"]
            return sum(int(each["fill"]) for each in buffers if loops or "low" in each["name"]) * ITEM_BYTES / 1e6

        began = now()
        if loops:
            c.put("c/in", "writer", 1, "x" * ITEM_BYTES).check()
        else:
            c.start("put", "c/in", feed="".join(f'"{n:010}"\n' for n in range(30_000)))
        until(lambda: megabytes() > 200, 15)
        held = megabytes()
        return held < 30, f"with a limit of 1 MiB it holds {held:.0f} MB after {now() - began:.0f} s"


run(case)
