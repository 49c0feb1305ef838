#!/usr/bin/env python3
"""Nothing leaves a `delay` early, and in a change a buffer's items go to its own successor, whatever its position in
the file (docs/language.md; docs/operations.md, Where held items go).

A connector reminds of each item after a second, and again after an hour. The first reminders have been taken. A
change then adds a reminder after two seconds, on the line between the two, or with --way reorder only swaps the two
lines. The delay of an hour is in both connectors, with the same nodes, so its items must wait on. With --control
the new line is the last.
"""

import time

from harness.cluster import Cluster, Verdict, now, options, require, run, say

ITEMS = 5
SECOND = 'delay<"1s", 1000>(in, second) sync(second, due) '
TWO = 'delay<"2s", 1000>(in, two) sync(two, due) '
HOUR = 'delay<"1h", 1000>(in, hour) sync(hour, due) '


def case() -> Verdict:
    chosen = options(way=("insert", "reorder"), control=False)
    after = SECOND + HOUR + TWO if chosen.control else SECOND + TWO + HOUR if chosen.way == "insert" else HOUR + SECOND
    with Cluster(1, "512m") as c:
        c.deploy("remind", f"(in, due) {{ {SECOND + HOUR} }}")
        began = now()
        for seq in range(1, ITEMS + 1):
            c.put("remind/in", "writer", seq, seq).check()
        for seq in range(1, ITEMS + 1):
            require(c.take("remind/due", "reader", seq).check().value == seq, "the first reminders are out of order")
        change = c.try_deploy("remind", f"(in, due) {{ {after} }}", "--yes")
        say(f"deploy: exit {change.code}: {change.text}")
        require(change.code in (0, 1), change.text)
        time.sleep(3)
        early, last = c.drain("remind/due")
        require(last.outcome == "refused", last)
    return not early, f"{len(early)} of {ITEMS} items that were delayed by an hour came within {now() - began:.0f} s"


if __name__ == "__main__":
    run(case)
