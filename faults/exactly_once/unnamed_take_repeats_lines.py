#!/usr/bin/env python3
"""changelog: "`take` writes no line twice when a signal, an outage or an expired token stops it". `take --count
100` without a name feeds a slow pipe. The servers stop, some more lines pass, and Ctrl-C ends it. With the command
that it prints, each item must be written once. `--control` leaves the servers up, and `--named` gives `take` a
name."""

import json
import shlex

from harness.cluster import Cluster, Verdict, options, require, run
from harness.stopped_takes import interrupt_in_outage


def case() -> Verdict:
    args = options(control=False, named=False)
    with Cluster() as c:
        stopped = range(0 if args.control else c.size)
        lines, told = interrupt_in_outage(c, stopped, *["--client", "billing"] * args.named)
        require("To get them: " in told, "it printed no command")
        c.up().check()
        words = shlex.split(told.partition("To get them: ")[2].splitlines()[0])
        lines += c.cli(*words[1:]).check().out.splitlines()
        numbers = [item[0] for item in [*map(json.loads, lines), *c.drain("queue/out")[0]]]
    return numbers == list(range(100)), f"{len(numbers)} lines for 100 items; {len(numbers) - len(set(numbers))} twice"


if __name__ == "__main__":
    run(case)
