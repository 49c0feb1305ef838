#!/usr/bin/env python3
"""A client that goes after its server withdraws nothing, since nobody sees it go. Only a `resume` then ends its saved
request. One that goes earlier withdraws it, unless it said `stay` (docs/promises.md, Waiting).

Six high puts are saved, of which three say `stay`. Of each three, one client goes before the server is killed, one
after, and one after and then resumes. A reader that comes 14 s later must get exactly the puts that nothing ended."""

import time
from itertools import product

from harness.cluster import Cluster, Verdict, require, run, until
from harness.open_requests import Sent


def case() -> Verdict:
    with Cluster(heap="512m") as c:
        c.deploy("gate", "(high, low, out) { prioritymerger(high, low, out) }")
        leader = c.leader("gate")
        via = c.others(leader)[0]

        def saved(client: str) -> bool:
            peek = c.call("resume", {"port": "gate/high", "client": client, "peek": True}, via)
            return bool(peek.check().body["savedThrough"] == 1)

        puts = {}
        for kind, fate in product(("plain", "stay"), ("early", "late", "resumed")):
            name = f"{kind}-{fate}"
            fields = {"seq": 1, "value": name, "timeoutMs": 120_000, "stay": kind == "stay"}
            puts[name] = Sent(c, leader, "put", "gate/high", name, None, **fields)
        require(until(lambda: all(map(saved, puts)), 20), "the puts got no receipts")
        puts["stay-early"].close()
        puts["plain-early"].close()
        require(until(lambda: not saved("plain-early"), 20), "the close withdrew nothing")
        c.stop(leader, "kill")
        for put in puts.values():
            put.close()
        for name in ("plain-resumed", "stay-resumed"):
            c.call("resume", {"port": "gate/high", "client": name}, via).check()
        time.sleep(14)
        takes = [c.take("gate/out", "reader", seq, via, timeoutMs=500) for seq in range(1, len(puts) + 1)]
    fired = sorted(take.value for take in takes if take.ok)
    return fired == ["plain-late", "stay-early", "stay-late"], f"the puts that fired: {fired}"


if __name__ == "__main__":
    run(case)
