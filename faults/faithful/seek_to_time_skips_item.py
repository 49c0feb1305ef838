#!/usr/bin/env python3
"""A seek to a time, and `history --since`, find an item that was put after that time, however fine the time is.

`at` has whole milliseconds. The time that is asked for lies 900 microseconds into the item's own, as a clock that was
read just before its put may. With --control it is the whole millisecond."""

from harness.cluster import Cluster, Verdict, options, run

ITEMS = 20


def case() -> Verdict:
    digits = "" if options(control=False).control else "900"
    with Cluster(1, heap="400m") as c:
        c.try_deploy("gate", '(in, out) { log<"1d", 1000>(in, out) }', "--history", "1d").check()
        skipped = unlisted = 0
        for offset in range(ITEMS):
            step = c.put("gate/in", "shop", offset + 1, offset).check().body["step"]
            at = c.take("gate/out", "first", offset + 1).value["at"].replace("Z", digits + "Z")
            skipped += c.call("seek", {"port": "gate/out", "client": "billing", "to": at}).body["offset"] > offset
            at = c.call("history", {"connector": "gate", "step": step}).body["steps"][0]["at"]
            since = c.call("history", {"connector": "gate", "since": at.replace("Z", digits + "Z")}).body["steps"]
            unlisted += step not in [each["step"] for each in since]
    return not (skipped or unlisted), f"of {ITEMS} items, a seek skipped {skipped} and the history {unlisted}"


if __name__ == "__main__":
    run(case)
