#!/usr/bin/env python3
"""A `prioritymerger` takes its low input only when the high one cannot flow, also if a full `join` had kept that out.

The merger feeds a `join` and a queue. The join is full, so the high put, which has its receipt and would open a
group, waits. The low put completes a group, and comes from a far site. While its step is being agreed, a take frees
a place in the join. A take with a timeout of 0 then finds the queue empty, so no step has happened yet, and the
high put can flow. It must be the first in the queue. Nothing fails. The control has the low writer at the join's
site.
"""

import time

from harness.cluster import Verdict, options, run, say
from harness.sites import Client, Sites, pins

ARGS = options(control=False, rounds=8, rtt=200)
BODY = """(high, low, other, out, late, tap) {
  prioritymerger(high, low, x) fifo<100>(x, tap)
  sync(x, j[1]) sync(other, j[2]) join<"value", "1h", 2>(j[1..2], out, late)
}"""


def case() -> Verdict:
    with Sites("--rtt", f"a-b={ARGS.rtt}ms,b-c={ARGS.rtt}ms") as cluster:
        cluster.deploy("yard", BODY, pins(a="*") if ARGS.control else pins(b="low", a="*"))
        home, far = cluster.leader("yard", "high"), cluster.leader("yard", "low")
        high, other, out, tap = (Client(cluster, f"yard/{port}", "c", home) for port in ("high", "other", "out", "tap"))
        passed = open_rounds = 0
        for seq in range(1, ARGS.rounds + 1):
            for client, key in (other, "low"), (other, "filler"), (high, "filler"):
                client.put(key, 30).check()
            tap.take(30).check()
            puts = [cluster.ask(home, "yard/high", seq, 60, "high")]
            cluster.await_saved("yard/high", "yard/high", seq, home)
            puts.append(cluster.ask(far, "yard/low", seq, 60, "low"))
            time.sleep(ARGS.rtt * 0.8 / 1000)
            freed = out.take(0)
            if not tap.take(0).ok:
                first = tap.take(30).check().value
                open_rounds += freed.ok
                passed += freed.ok and first == "low"
                say(f"the take at the join: {freed}; the queue was empty after it, and then gave {first}")
            if not freed.ok:
                out.take(30).check()
            tap.take(30).check()
            other.put("high", 30).check()
            for answer in *(put.result() for put in puts), out.take(30), out.take(30):
                answer.check()
        return not passed, f"the low put went first in {passed} of the {open_rounds} rounds that were open"


if __name__ == "__main__":
    run(case)
