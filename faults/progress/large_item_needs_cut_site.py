#!/usr/bin/env python3
"""Promise 5: a step waits for no part that it does not need, and a `durability: site` part runs on while it is cut off.

Filters at site b give each item to `near`, also at b, or to `far` at site a. All items are for `near`, and no port
outside b ever has a request. Two writers wait for a slow reader, with items of 1.5 MB. Site b is cut off, up to three
times, and each time the reader must get another item within 8 s. With --control the items have 100 KB.
With --costly the filters search each item for a pattern, which takes too long for a turn.
"""

import threading
import time

from harness.cluster import Verdict, background, first_wrong, now, options, require, run, say, until
from harness.sites import Client, Sites, pins

ARGS = options(control=False, costly=False, bytes=1_500_000)
IS_FAR = "value.pad.matches('y+z')" if ARGS.costly else "value.far"
BODY = f"""(in, other, far, near) {{
filter<"{IS_FAR}">(in, f) sync(f, far) filter<"!{IS_FAR}">(in, near) sync(other, far) }}"""
RULES = pins(a="far", c="other") + '- {nodes: "*", site: b, durability: site}\n'
ITEM = {"far": False, "pad": "x" * (100_000 if ARGS.control else ARGS.bytes)}


def case() -> Verdict:
    with Sites("--sites", "b,a,c", "--rtt", "a-b=80ms,a-c=80ms,b-c=2ms", size=7, heap="384m") as c:
        c.deploy("yard", BODY, RULES)
        c.await_health()
        at_b = c.leader("yard", "in")
        over = threading.Event()
        taken: list[float] = []

        def write(writer: Client) -> None:
            while not over.is_set():
                writer.put(ITEM, 30)

        def read(reader: Client) -> None:
            while not over.wait(0.03):
                if reader.take(30).ok:
                    taken.append(now())

        def cut() -> Verdict:
            before = len(taken)
            require(until(lambda: len(taken) > before + 10, 30), "nothing flows")
            c.partition("b", "a,c")
            time.sleep(1)
            before = len(taken)
            flows = until(lambda: len(taken) > before, 8)
            if not flows:
                say("why:", c.call("why", {"port": "yard/near"}, at_b).body)
            c.heal()
            require(until(lambda: len(taken) > before, 20), "nothing flows after the cut")
            return flows, f"steps within site b {'went on' if flows else 'stood for all 9 s'} while it was cut off"

        background(lambda: write(Client(c, "yard/in", "first", at_b)))
        background(lambda: write(Client(c, "yard/in", "second", at_b)))
        background(lambda: read(Client(c, "yard/near", "reader", at_b)))
        try:
            return first_wrong(cut, 3)
        finally:
            over.set()


run(case)
