#!/usr/bin/env python3
"""Writers in folds keep their places among saved rivals through failovers, and bad puts cost a pool no good item."""

import random
import sys
import time

from harness.cluster import Cluster, Verdict, background, options, require, run, say, until

sys.path.insert(0, "clients/python/src")
import tidelock  # type: ignore[import]  # noqa: E402

GROUPS = "sync(p1, p) sync(p2, p) sync(q1, q) sync(q2, q) sync(p, hub) sync(q, hub)"
RULES = '[{nodes: "p*", site: b}, {nodes: "q*", site: c}, {nodes: "*", site: a}]'
PORTS = ["p1", "p2", "q1", "q2"]
ORDERED = {
    "plain": f"(p1, p2, q1, q2, high, out) {{ {GROUPS} sync(high, hub) sync(hub, out) }}",
    "saving": f"(p1, p2, q1, q2, high, low, out) {{ {GROUPS} prioritymerger(high, low, hub) sync(hub, out) }}",
}
BOOKING = f'(p1, p2, q1, q2, free, out) {{ {GROUPS} fifo<3>(free, b) binop<"a * b">(hub, b, out) }}'


def case() -> Verdict:
    given, wrong = options(gap=0.4, faults="kill0,kill1,pause2,cut0,all0,cut1,pause0,all0"), 0
    with Cluster(faults=True) as c, tidelock.connect(",".join(server.address for server in c.servers)) as link:
        for name, body in ORDERED.items():
            c.deploy(name, body, RULES)
        c.deploy("booking", BOOKING, RULES, "import reo.binop;")
        names = [(port, client) for port in [*PORTS, "high"] for client in "xy"]
        writers = {(name, *each): link.writer(f"{name}/{each[0]}", each[1]) for name in ORDERED for each in names}
        readers = {name: link.reader(f"{name}/out", "x") for name in [*ORDERED, "booking"]}
        free, *askers = [link.writer(f"booking/{port}", "x") for port in ["free", *PORTS]]
        for turn, fault in enumerate(given.faults.split(","), 1):
            for number in 1, 2, 3:
                free.put(number, 20)
            first = link.reader("booking/out", f"first{turn}")
            waiting = background(first.take)
            random.shuffle(names)
            for each in names:
                for name in ORDERED:
                    writers[(name, *each)].submit("".join(each))
                time.sleep(given.gap)
            bad = [asker.submit("text") for asker in askers * 15]
            c.interrupt(fault[:-1], int(fault[-1]), 2.5)
            c.await_health()
            # While a lead is handed back, its unsaved requests wait nowhere.
            for node, home in zip(("out", "p", "q"), c.servers):
                require(until(lambda: c.fragment("plain", node)["server"] == home.id, 60), "a lead did not return")
            time.sleep(3)
            for name in ORDERED:
                got = []
                for _ in names:
                    got.append((taken := readers[name].take(20)).item.parse())
                    readers[name].acknowledge(taken.seq)
                    time.sleep(0.1)
                places = [["".join(each) for each in names].index(item) for item in got]
                wrong += places != list(range(len(names)))
                say(fault, name, places, got)
            bad += [asker.submit("text") for asker in askers * 15]
            refused = sum(isinstance(each.result(), tidelock.Refused) for each in bad)
            for asker in askers[:3]:
                asker.submit(10)
            products = [waiting.result(20).item.parse(), *(readers["booking"].take(20).item.parse() for _ in range(2))]
            letter = c.take("booking/dead-letter", "x", turn, timeoutMs=100)
            wrong += refused != len(bad) or products != [10, 20, 30] or letter.ok
            say(fault, f"{refused} of {len(bad)} bad puts refused; products {products}; dead letter: {letter.outcome}")
    return not wrong, f"{wrong} wrong"


run(case)
