#!/usr/bin/env python3
"""A cell that the last release left blocked can be freed before `upgrade --finish`, and that release reads the result.

A `readwrite` holds a text, and refuses numbers. After the upgrade it is set aside, and a connector with an `expect`
is deployed. Then the server is taken back. `--old` is the launcher of 0.5.0.
"""

from pathlib import Path

from harness import blocked
from harness import cluster as library
from harness.cluster import Verdict, options, require, run, until
from harness.servers_by_hand import ByHand


def case() -> Verdict:
    given = options(old="")
    require(given.old, "give --old")
    old, new = Path(given.old).absolute(), library.TIDELOCK
    with ByHand(heap="256m") as c:

        def start(launcher: Path) -> None:
            library.TIDELOCK = launcher
            c.launch(0, [])
            require(until(lambda: c.ready(0), 60), "the server did not start")

        start(old)
        c.deploy("c", '(in, out) { readwrite<"a + b">(out, in) }', parts="import reo.readwrite;")
        c.put("c/in", "writer", 1, "x").check()
        c.stop(0)

        start(new)
        require(c.put("c/in", "writer", 2, 1).outcome == "refused", "a number was added to a text")
        freed = blocked.set_aside(c, "c/in", "x")
        c.put("c/in", "writer", 3, 1).check()
        c.deploy("e", '(in, out) { expect<"value > 0">(in, m) fifo1(m, out) }', parts="import reo.expect;")
        c.stop(0)

        start(old)
        c.put("c/in", "writer", 4, 2).check()
        total, dead = c.take("c/out", "reader", 1).value, blocked.letters(c)
        guarded = [c.put("e/in", "writer", seq, item).outcome for seq, item in enumerate([0, 1], 1)]
    right = freed and (total, dead, guarded) == (3, ["x"], ["refused", "completed"])
    return right, f"the total is {total}, the dead letters are {dead}, and the guarded puts were {guarded}"


run(case)
