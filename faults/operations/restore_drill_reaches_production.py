#!/usr/bin/env python3
"""Copied folders never reach the cluster that they came from (docs/operations.md#folders-that-were-put-back).

A cluster's folders are copied while its queue holds 10 items, and it gets 10 more. One of its servers is stopped, and
the copies are started on other ports, with their own seeds. They must serve nothing until `adopt`, and then give their
10 items. The original must keep all 20.
"""

import time

from harness.backups import SEEDS, BackedUp, copy
from harness.cluster import QUEUE, Verdict, require, run, say, until
from harness.servers_by_hand import ByHand

ITEMS = list(range(1, 21))
PLACES = [3, 4, 5]


def case() -> Verdict:
    with BackedUp(heap="256m") as live, ByHand(heap="256m") as drill:
        live.launch_all(SEEDS)
        require(live.becomes_healthy(3), live.waits())
        live.deploy("q", QUEUE)
        for item in ITEMS:
            live.put("q/in", "w", item, item).check()
            if item == 10:
                live.back_up("backup")
        live.stop(1)
        time.sleep(5)

        copy(live.root / "backup", drill.dir)
        for server in SEEDS:
            drill.launch(server, PLACES, place=PLACES[server])
        until(drill.waits, 30)
        early = drill.drain("q/out", patience=8)[0]
        say(drill.cli("status").out)
        adopted = drill.cli("adopt", "--yes")
        say(adopted.text)
        copied = drill.drain("q/out", patience=10)[0]

        live.launch_all([1])
        healthy = live.becomes_healthy(3)
        say("the original is healthy:", healthy, live.waits())
        left = live.drain("q/out", patience=10)[0]
    right = not early and adopted.code == 0 and copied == ITEMS[:10] and left == ITEMS and healthy
    return right, f"the copy gave {len(early)} items before `adopt` and {len(copied)} after; the original {len(left)}"


run(case)
