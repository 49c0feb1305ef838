#!/usr/bin/env python3
"""A reader gets a booking at once, however many have waited for it.

A bag's requests each book a berth and a crane from two pools, and a rule joins the three. All fit, and nobody has read
yet. Then a reader comes. The control has five of each.
"""

import time

from harness.cluster import Cluster, Verdict, options, run

ARGS = options(control=False, count=400)
BOOK = "book<all:string>(a?, b?, c?, out!) { #RBA {a, b, c, out} out = all(a, b, c) }"
BODY = """(ship, berth, crane, out) {
  bag<1000>(ship, ask) book<"[a, b, c]">(ask, b, c, out)
  pool<"value", "a > 0 && b > 0", 1000>(berth, never, ask, b)
  pool<"value", "a > 0 && b > 0", 1000>(crane, never, ask, c)
}"""


def case() -> Verdict:
    with Cluster(1, "400m") as c:
        c.deploy("quay", BODY, parts=BOOK)
        values = list(range(1, (5 if ARGS.control else ARGS.count) + 1))
        for port in "berth", "crane", "ship":
            c.call("put", {"port": f"quay/{port}", "client": "w", "seq": 1, "values": values}).check()
        time.sleep(1)
        start = time.monotonic()
        answer = c.take("quay/out", "r", 1, timeoutMs=3000)
        took = time.monotonic() - start
    return answer.ok and took < 1, f"after {took:.1f} s the reader had {answer}"


if __name__ == "__main__":
    run(case)
