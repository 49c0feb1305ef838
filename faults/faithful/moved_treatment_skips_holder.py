#!/usr/bin/env python3
"""A change gives a reader nothing of a held item that the old connector and the new would not give it.

One item is held, and one change moves what is done to items across its cell or buffer. The change may be refused. Both
connectors are also run unchanged, to show what each gives. With `--control` the change keeps the old text.

rule:      a `* 10` moves from a cell's rule that stores to its rule that gives.
out:       a `* 10` moves out of the rule that stores, into a transformer behind the cell.
loop:      a filter and a syncdrain move before a `variable` whose output can also be fed back to it.
other:     such a guard moves before a fifo, and an equal one on another input of that region goes.
collision: the guard is a filter that makes a second writer, and moves before a fifo.
schema:    a transformer whose result nobody reads fails on bad items, and moves before a fifo.
"""

from harness.cluster import Cluster, Verdict, options, require, run, say

HOLD = "hold(a?, b!) {{ #RBA\n {{a}} $m = null, $m' = {0}\n {{b}} $m != null, b = {1}, $m' = null\n}}"
GUARD = 'filter<"value > 0">({0}, {0}g) syncdrain({0}, {0}g)'
QUEUE = "sync(in, x) fifo<5>(x, y) sync(y, out)"
LOOP = "sync(in, x) variable(x, y) sync(y, out) fifo<5>(y, v) syncdrain(v, again) sync(v, x)"
OTHER = f"{QUEUE} sync(in2, w) asyncdrain(x, w) sync(w, out2)"
Text = tuple[str, str]  # The main component, and the parts before it.


def texts(way: str) -> tuple[Text, Text, object]:
    stores = "(in, out) { hold(in, out) }", HOLD.format("a * 10", "$m")
    if way == "rule":
        return stores, (stores[0], HOLD.format("a", "$m * 10")), 1
    if way == "out":
        return stores, ('(in, out) { hold(in, y) transformer<"value * 10">(y, out) }', HOLD.format("a", "$m")), 1
    if way == "other":
        body = "(in, in2, out, out2) {{ {0} {1} }}"
        old, new = f"{GUARD.format('w')} {GUARD.format('y')}", GUARD.format("x")
        imports = "import reo.asyncdrain;"
        return (body.format(OTHER, old), imports), (body.format(OTHER, new), imports), -1
    ports, channels, check = {
        "loop": ("in, again, out", LOOP, GUARD),
        "collision": ("in, out", QUEUE, 'filter<"value <= 0">({0}, g) sync({0}, g)'),
        "schema": ("in, out", QUEUE, 'transformer<"value.tonnes">({0}, g)'),
    }[way]
    before, after = ((f"({ports}) {{ {channels} {check.format(node)} }}", "import reo.variable;") for node in "yx")
    return before, after, {"id": 7} if way == "schema" else -1


def case() -> Verdict:
    args = options(way=("rule", "out", "loop", "other", "collision", "schema"), control=False)
    old, new, item = texts(args.way)
    with Cluster(size=1, heap="512m") as cluster:
        for name, (body, parts) in ("old", old), ("new", new), ("feed", old):
            cluster.try_deploy(name, body, "--force", parts=parts).check()
            put = cluster.put(f"{name}/in", "writer", 1, item, timeoutMs=500)
        put.check()
        body, parts = old if args.control else new
        change = cluster.try_deploy("feed", body, "--yes", "--force", parts=parts)
        say(f"exit {change.code}: {change.text}")
        require(change.code in (0, 1), change.text)
        was, fresh, got = (cluster.take(f"{name}/out", "r", 1, timeoutMs=500).value for name in ("old", "new", "feed"))
    return got in (was, fresh), f"the old connector gives {was}, the new one {fresh}, and the changed one {got}"


run(case)
