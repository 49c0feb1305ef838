#!/usr/bin/env python3
"""`expect` refuses a put that fails its test, with the test as the reason (docs/language.md).

It guards a `readwrite`, which a first item of the wrong type would block.
"""

from harness import blocked
from harness.cluster import Cluster, Verdict, run

TEST = "type(value) == int"
BODY = f'(in, out) {{ expect<"{TEST}">(in, n) readwrite<"a + b">(out, n) }}'


def case() -> Verdict:
    with Cluster(1, heap="256m") as c:
        c.deploy("c", BODY, parts="import reo.expect; import reo.readwrite;")
        puts = [c.put("c/in", "writer", seq, item, timeoutMs=2000) for seq, item in enumerate(["x", 1, 2], 1)]
        total = c.take("c/out", "reader", 1, timeoutMs=2000)
        right = puts[0].outcome == "refused" and TEST in puts[0].body["reason"] and total.value == 3
        return right and blocked.is_cleared(c), f"the puts got {puts}, and the take {total}"


run(case)
