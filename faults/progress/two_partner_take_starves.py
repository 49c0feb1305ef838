#!/usr/bin/env python3
"""No request starves for good (promise 5), also if its partners never wait together (docs/promises.md, Patience).

Each item goes to `other`, or to both `rare` and `audit`. A take at `other` and a put at `note`, which also feeds
`audit`, always wait. Items and takes at `audit` come in turn, 0.2 s apart. There is one server and no fault. A take at
`rare` must complete within 20 s. With `--control` nobody takes at `other`. With `--shared` the notes are put at `in`
too, and filters tell them from the items.
"""

import time
from functools import partial

from harness.cluster import Cluster, Verdict, background, now, options, run
from harness.sites import Client

BODY = "(in, note, other, rare, audit) { xrouter(in, other, m) sync(m, rare) sync(m, audit) sync(note, audit) }"
SHARED = """(in, other, rare, audit) { filter<"value == 1">(in, q) filter<"value == 2">(in, audit)
    xrouter(q, other, m) sync(m, rare) sync(m, audit) }"""
PHASES = {"in": 0, "audit": 0.2}


def case() -> Verdict:
    args = options(control=False, shared=False)
    with Cluster(1, heap="256m") as c:
        c.deploy("c", SHARED if args.shared else BODY, parts="import reo.xrouter;")
        end, passed = now() + 23, []

        def ask_again(port: str) -> None:
            client = Client(c, "c/in" if args.shared and port == "note" else f"c/{port}", port, 0)
            item = 2 if port == "note" else 1
            while now() < end:
                if port in PHASES:
                    time.sleep((PHASES[port] - now()) % 0.4)
                if (client.put(item, 30) if port in ("in", "note") else client.take(30)).ok and port == "in":
                    passed.append(now())

        for port in "note", *PHASES, *["other"] * (not args.control):
            background(partial(ask_again, port))
        time.sleep(2)
        began, take = now(), c.take("c/rare", "patient", 1, timeoutMs=20_000)
        end, items = now(), sum(at > began for at in passed)
    return take.ok, f"the take was {take.outcome} after {take.at - began:.1f} s and {items} items"


run(case)
