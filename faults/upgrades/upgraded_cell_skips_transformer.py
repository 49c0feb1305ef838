#!/usr/bin/env python3
"""An item in a cell ends as one of its connectors would have it end, also if 0.2.0 made the first change.

A `variable` holds 1, with a transformer behind it that multiplies by 10. Release 0.2.0 adds the same one before it.
After the upgrade a change removes the one behind it, which may be refused. `--old` is the launcher of 0.2.0.
`--control` upgrades before the first change.
"""

from pathlib import Path

from harness import cluster as library
from harness.cluster import Verdict, options, require, run, say, until
from harness.servers_by_hand import ByHand

TENFOLD = 'transformer<"value * 10">'
BODIES = [
    f"(in, out) {{ variable(in, y) {TENFOLD}(y, out) }}",
    f"(in, out) {{ {TENFOLD}(in, x) variable(x, y) {TENFOLD}(y, out) }}",
    f"(in, out) {{ {TENFOLD}(in, x) variable(x, out) }}",
]


def case() -> Verdict:
    given = options(old="", control=False)
    require(given.old, "give --old")
    new, library.TIDELOCK = library.TIDELOCK, Path(given.old).absolute()
    with ByHand(heap="256m") as cluster:

        def start() -> None:
            cluster.launch(0, [])
            require(until(lambda: cluster.ready(0), 60), "the server did not start")

        start()
        for number, body in enumerate(BODIES):
            if number == (1 if given.control else 2):
                cluster.stop(0)
                library.TIDELOCK = new
                start()
            change = cluster.try_deploy("feed", body, "--yes", parts="import reo.variable;")
            say(f"exit {change.code}: {change.last_line}")
            require(change.code == 0 or (number, change.code) == (2, 1), change.text)
            if number == 0:
                cluster.put("feed/in", "writer", 1, 1).check()
        item = cluster.take("feed/out", "reader", 1, timeoutMs=5000).check().value
    return item in (10, 100), f"the reader got {item}"


run(case)
