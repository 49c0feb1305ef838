#!/usr/bin/env python3
"""Puts with a misspelt field join items from a pool. They are refused, and the pool is as before."""

from harness.cluster import Cluster, Verdict, run

TEXT = """import reo.binop; import reo.fifo;
book(free, request, booked) {
  fifo<10>(free, berth)
  binop<"{'ship': a.ship, 'berth': b}">(request, berth, result)
  fifo<10>(result, booked)
}
"""
NUMBERS = range(1, 6)


def case() -> Verdict:
    with Cluster(size=1) as c:
        c.cli("deploy", c.file("book.treo", TEXT)).check()
        for berth in NUMBERS:
            c.put("book/free", "harbour", berth, berth).check()
        outcomes = [c.put("book/request", "bad", seq, {"shp": "Aurora"}, timeoutMs=2000).outcome for seq in NUMBERS]
        for seq in NUMBERS:
            c.put("book/request", "good", seq, {"ship": "Aurora"}, timeoutMs=2000)
        berths = [booking["berth"] for booking in c.drain("book/booked")[0]]
        dead, _ = c.drain("book/dead-letter")
    right = set(outcomes) == {"refused"} and berths == list(NUMBERS) and not dead
    return right, f"berths booked afterwards: {berths}; dead letters: {dead}"


run(case)
