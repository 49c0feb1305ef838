#!/usr/bin/env python3
"""A bad item in a cell becomes a dead letter, or is reported and goes by `dead add` (docs/semantics.md).

A text, "x", is put into a component's cell, and the transformer behind it doubles numbers. After a take has met it,
1 is put, and a reader must get 2. `--shape shift` is a buffer of two cells, whose item moves from the first to the
second. `--shape readwrite` is the library's, which takes its first item as it is. `--control` leaves the "x" out.
`--restart` stops and starts the server while it holds the "x". With `--parsed`, the transformer also accepts a
text of digits. With `--lenient` it passes any text, so no reader fails. A `readwrite`'s item is its total,
which is never set aside unasked: there a put of 1 is refused first.
"""

from harness import blocked
from harness.cluster import Cluster, Verdict, options, require, run, say, until

SHIFT = """shift(a?, b!) {
  #RBA
  {a} $x = null, $x' = a
  {~a, ~b} $x != null, $y = null, $y' = $x, $x' = null
  {b} $y != null, b = $y, $y' = null
}"""
SHAPES = {"shift": ("shift(in, m)", SHIFT), "readwrite": ('readwrite<"a + b">(m, in)', "import reo.readwrite;")}


def case() -> Verdict:
    args = options(shape=tuple(SHAPES), control=False, restart=False, parsed=False, lenient=False)
    doubled = "int(value) * 2" if args.parsed else "value * 2"
    if args.lenient:
        doubled = f"type(value) == string ? value : {doubled}"
    store, parts = SHAPES[args.shape]
    with Cluster(1, heap="256m") as c:
        c.deploy("c", f'(in, out) {{ {store} transformer<"{doubled}">(m, out) }}', parts=parts)
        if not args.control:
            c.put("c/in", "bad", 1, "x").check()
        if args.restart:
            c.down()
            c.up()
            require(until(lambda: c.call("status").ok, 30), "the server did not come back")
        say("the first take:", c.take("c/out", "early", 1, timeoutMs=500))
        freed = True
        if args.shape == "readwrite" and not args.control:
            refused = c.put("c/in", "refused", 1, 1, timeoutMs=2000).outcome == "refused"
            freed = refused and blocked.set_aside(c, "c/in", "x")
        put = c.put("c/in", "good", 1, 1, timeoutMs=2000)
        take = c.take("c/out", "reader", 1, timeoutMs=3000)
        dead = c.drain("c/dead-letter")[0]
        right = freed and take.value == 2 and dead == ["x"] * (not args.control) and blocked.is_cleared(c)
    return right, f"the put of 1 was {put.outcome}, the take got {take}, and the dead letters are {dead}"


run(case)
