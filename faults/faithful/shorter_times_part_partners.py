#!/usr/bin/env python3
"""An accepted change gives each held item a fate that the old connector or the new one would have given it.

An order's copy waits out a delay, and then meets the order in a join that waits twice as long. So both connectors give
every order to `out`. A change shortens both times while three orders are held. It must be refused, or they must still
get to `out`. With --control only the delay is shortened.
"""

import time

from harness.cluster import Cluster, Verdict, options, require, run, say

BODY = """(in, out, late) {{ sync(in, part[1]) delay<"{}", 100>(in, part[2])
  join<"value", "{}", 100>(part[1..2], out, late) }}"""


def case() -> Verdict:
    chosen = options(control=False)
    with Cluster(1, "512m") as c:
        c.deploy("orders", BODY.format("1h", "2h"))
        for order in 1, 2, 3:
            c.put("orders/in", "shop", order, order).check()
        time.sleep(3)
        change = c.try_deploy("orders", BODY.format("1s", "2h" if chosen.control else "2s"), "--yes")
        say(f"deploy: exit {change.code}: {change.text}")
        require(change.code in (0, 1), change.text)
        if change.code:
            return True, "the change was refused"
        time.sleep(3)
        out, late = ([group["items"] for group in c.drain(f"orders/{port}")[0]] for port in ("out", "late"))
    return len(out) == 3 and not late, f"`out` gave {out}, and `late` gave {late}"


if __name__ == "__main__":
    run(case)
