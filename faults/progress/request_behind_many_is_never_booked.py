#!/usr/bin/env python3
"""A bag gives its oldest item that can flow, stuck ones cost others nothing, and an enabled step completes.

While its pool is empty, a bag gets --stuck requests for one terminal, and then one for another. A resource comes
that fits only that last request, by an indexed equality. It must be booked within 30 s. No server fails.
With --control there are 200,000 stuck requests."""

import json

from harness.cluster import Cluster, Verdict, now, options, run, say, until

BODY = """(ask, add, remove, booked) {
  bag<1000000>(ask, request)
  pool<"value.id", "b.terminal == a.terminal", 1000000>(add, remove, request, got)
  fifo<1000>(got, booked)
}"""


def case() -> Verdict:
    args = options(stuck=300_000, control=False)
    with Cluster(1, "2g") as c:
        c.deploy("quay", BODY)
        stuck = ({"n": n, "terminal": "north"} for n in range(200_000 if args.control else args.stuck))
        c.cli("put", "quay/ask", feed="".join(json.dumps(request) + "\n" for request in stuck)).check()
        c.put("quay/ask", "urgent", 1, {"terminal": "south"}).check()
        booking, began = c.ask(0, "quay/booked", 1, 120), now()
        c.put("quay/add", "planner", 1, {"id": 1, "terminal": "south"}).check()
        if until(booking.done, 30):
            return booking.result().ok, f"the request was booked after {now() - began:.1f} s"
        say(f"{c.metric('sleeps_total'):.0f} requests were put to sleep, and no more come")
        say(c.cli("why", "quay/booked").text, c.cli("status", "--check").text[:300], sep="\n")
        c.put("quay/ask", "urgent", 2, {"terminal": "north"}).check()
        freed = "frees" if until(booking.done, 15) else "does not free"
    return False, f"the request was not booked in 30 s; one more request that nothing fits {freed} it"


if __name__ == "__main__":
    run(case)
