#!/usr/bin/env python3
"""An item that cannot flow holds up no other client (docs/semantics.md), and makes no `lossy` lose their items.

A queue and a `lossy` merge into one output. The queue's first item has 1 MB, and its step is too large for 512 MB
heaps. A reader sends a take with 30 s to wait, and half a second later a small item is put before the `lossy`. Each of
ten such items must reach its take. With `--control` the queue is empty.

With `--way stored` the `lossy` lies behind the queue. It may not lose the large item, for which a take was waiting.
The control's item is small.

With `--way routed` a small stored item passes a `lossy` and a router, to meet the large one or to reach a waiting take.
Only the first step is too large, so the take must get it.
"""

import time

from harness.cluster import Cluster, Verdict, options, run

BODY = """(bulk, live, out, o[1..36]) { fifo<10>(bulk, h) sync(h, m) lossy(live, m) sync(m, out)
    for i = 1..36 { transformer<"value + '" + i + "'">(h, x[i]) fifo<10>(x[i], o[i]) } }"""
STORED = """(bulk, out, o[1..36]) { fifo<10>(bulk, m) lossy(m, h) sync(h, out)
    for i = 1..36 { transformer<"value + '" + i + "'">(h, x[i]) fifo<10>(x[i], o[i]) } }"""
ROUTED = """(bulk, tick, out, o[1..36]) { fifo<10>(bulk, h) fifo<10>(tick, t) lossy(t, r) xrouter(r, g, out)
    syncdrain(g, h) for i = 1..36 { transformer<"value + '" + i + "'">(h, x[i]) fifo<10>(x[i], o[i]) } }"""


def routed(c: Cluster, control: bool) -> Verdict:
    c.deploy("feed", ROUTED, parts="import reo.xrouter;")
    if not control:
        c.put("feed/bulk", "crane", 1, "x" * 1_000_000).check()
    take = c.ask(0, "feed/out", 1, 6)
    time.sleep(1)
    c.put("feed/tick", "clock", 1, 7).check()
    answer = take.result()
    return answer.ok, f"the take was {answer.outcome}, and the dead letters are {c.drain('feed/dead-letter')[0]}"


def stored(c: Cluster, size: int) -> Verdict:
    c.deploy("feed", STORED)
    take = c.ask(0, "feed/out", 1, 8)
    time.sleep(1)
    c.put("feed/bulk", "crane", 1, "x" * size).check()
    answer = take.result()
    time.sleep(1)
    found = c.call("inspect", {"connector": "feed"}).check().body
    held = sum(buffer["fill"] for buffer in [*found["buffers"], found["deadLetters"]])
    return answer.ok or held > 0, f"the take was {answer.outcome}, and the connector holds {held} items or letters"


def case() -> Verdict:
    args = options(control=False, way=("merged", "stored", "routed"))
    with Cluster(heap="512m") as c:
        if args.way == "routed":
            return routed(c, args.control)
        if args.way == "stored":
            return stored(c, 10 if args.control else 1_000_000)
        c.deploy("feed", BODY)
        if not args.control:
            c.put("feed/bulk", "crane", 1, "x" * 1_000_000).check()
        answers = []
        for seq in range(1, 11):
            take = c.ask(0, "feed/out", seq, 30)
            time.sleep(0.5)
            c.put("feed/live", "gate", seq, seq).check()
            answers.append(take.result())
    got = sum(answer.ok for answer in answers)
    return got == 10, f"{got} of 10 acknowledged items arrived; the last take got {answers[-1]}"


if __name__ == "__main__":
    run(case)
