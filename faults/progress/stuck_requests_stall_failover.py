#!/usr/bin/env python3
"""A bag's stuck requests cost others nothing, a part whose server fails runs again within 2 s, and a move pauses it
for a few commits.

A bag holds --stuck requests that none of a pool's --resources fit: all are free only from a later day, which is
text. A request that fits is booked at once. Then the leader is killed, or with --fault move the connector is moved,
and another that fits must be booked within 5 s. With --control no request is stuck.
With --indexed the days are numbers, which the pool's index covers."""

import json

from harness.cluster import Cluster, Verdict, now, options, require, run, say, until

BODY = """(ask, add, remove, booked) {
  bag<1000000>(ask, request)
  pool<"value.id", "b.terminal == a.terminal && b.from <= a.day", 1000000>(add, remove, request, got)
  fifo<1000>(got, booked)
}"""


def case() -> Verdict:
    args = options(
        stuck=20_000, resources=1000, fault=("kill", "move"), indexed=False, patience=60, heap="1g", control=False
    )
    early, middle, late = (1, 2, 3) if args.indexed else ("2031-01-01", "2031-06-01", "2031-12-31")
    with Cluster(heap=args.heap) as c:
        c.cli("balancer", "off").check()
        c.deploy("quay", BODY)
        leader = c.leader("quay")
        via = (leader + 1) % 3

        def book(seq: int) -> float:
            began, request = now(), {"terminal": "north", "day": late}
            require(until(lambda: c.put("quay/ask", "urgent", seq, request, via).ok, 60), "no put")
            booking = c.ask(via, "quay/booked", seq, 140)
            if not until(booking.done, args.patience, 0.01):
                busy = c.metric("sleeps_total", via)
                say(f"no booking after {args.patience} s; {busy:.0f} items were put to sleep")
                say(c.cli("why", "quay/booked").text)
                c.put("quay/ask", "another", seq, request, via)
                say("after another request that fits, the first is booked:", until(booking.done, 15))
                return float("inf")
            booking.result().check()
            return now() - began

        berths = ({"id": n, "terminal": "north", "from": middle} for n in range(args.resources))
        c.cli("put", "quay/add", feed="".join(json.dumps(berth) + "\n" for berth in berths)).check()
        stuck = ({"n": n, "terminal": "north", "day": early} for n in range(0 if args.control else args.stuck))
        c.cli("put", "quay/ask", feed="".join(json.dumps(request) + "\n" for request in stuck)).check()
        book(1)
        before = book(2)
        if args.fault == "kill":
            c.stop(leader, "kill")
        else:
            c.cli("move", "quay", "--to", c.servers[via].id).check()
        after = book(3)
        later = book(4) if after < args.patience else after
    return (
        max(after, later) < 5,
        f"a booking took {before:.2f} s before the {args.fault}, {after:.2f} s after, and then {later:.2f} s",
    )


if __name__ == "__main__":
    run(case)
