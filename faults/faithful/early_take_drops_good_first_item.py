#!/usr/bin/env python3
"""A total is never set aside unasked, also while it is only its first item (docs/semantics.md).

A `readwrite` adds two good items up. A take comes between them, while the reader's expression cannot use the total yet.
The next take must see both items, and there must be no dead letter. `--control` leaves the early take out.
"""

from harness.cluster import Cluster, Verdict, options, run, say

# The reader's expression, the two items, and what it makes of their total.
READERS: list[tuple[str, object, object, object]] = [
    ("value.slice(0, 2)", [1], [2], [1, 2]),
    ("value.substring(0, 2)", "a", "b", "ab"),
    ("100.0 / (value - 1.0)", 1.0, 2.0, 50.0),
    ("math.sqrt(value)", -1, 5, 2.0),
]


def case() -> Verdict:
    args = options(control=False)
    wrong = 0
    with Cluster(1, heap="256m") as c:
        for number, (expression, first, second, expected) in enumerate(READERS):
            body = f'(in, out) {{ readwrite<"a + b">(m, in) transformer<"{expression}">(m, out) }}'
            c.deploy(name := f"c{number}", body, parts="import reo.readwrite;")
            c.put(f"{name}/in", "writer", 1, first).check()
            if not args.control:
                c.take(f"{name}/out", "early", 1, timeoutMs=300)
            c.put(f"{name}/in", "writer", 2, second).check()
            take = c.take(f"{name}/out", "reader", 1, timeoutMs=1000)
            dead = c.drain(f"{name}/dead-letter")[0]
            say(f"{expression} of {first!r} + {second!r}: {take}, and the dead letters are {dead}")
            wrong += take.value != expected or bool(dead)
    return not wrong, f"{wrong} of {len(READERS)} totals lost their first item"


run(case)
