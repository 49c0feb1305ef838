#!/usr/bin/env python3
"""However many handovers there were, a timer is late by one commit at most (docs/known-issues.md).

Sites are 40 ms apart, and no server fails. A wait of 50 s begins, and its shard is handed over `--handovers` times.
With `--way retry` the wait is a job's `retryMs`. With `--way purge` it is a `delay`, and after the handovers another
buffer of the connector is purged once. `--way plain` leaves that purge out. `--control` has no handovers.
"""

import time

from harness.cluster import Verdict, now, options, require, run, until
from harness.sites import Client, Sites

BODY = """(in, due, other, rest, job, work, result, out, failed) {
  delay<"50s", 10>(in, due) fifo<10>(other, rest) jobs<"", "90s", 3, 10>(job, work, result, out, failed) }"""
WAIT = 50


def case() -> Verdict:
    args = options(way=("retry", "purge", "plain"), handovers=14, limit_ms=250, control=False)
    with Sites("--rtt", "a-b=40ms,a-c=40ms,b-c=40ms") as c:

        def hand_over() -> None:
            server = c.fragment("d")["server"]
            c.call("demote", {"server": server}).check()
            require(until(lambda: c.fragment("d").get("server") not in (server, None), 10), "the leader stayed")
            c.call("demote", {"server": server, "undo": True}).check()
            time.sleep(0.8)

        c.await_health()
        c.deploy("d", BODY)
        reader = Client(c, "d/work" if args.way == "retry" else "d/due", "r", 0)
        if args.way == "retry":
            c.put("d/job", "w", 1, "job").check()
            error = {"ticket": reader.take(10).check().value["ticket"], "error": "busy", "retryMs": WAIT * 1000}
            due = c.put("d/result", "w", 1, error).check().at + WAIT
        else:
            due = c.put("d/in", "w", 1, "reminder").check().at + WAIT
        for _ in range(0 if args.control else args.handovers):
            hand_over()
        if args.way == "purge":
            c.call("purge", {"connector": "d", "buffer": "other->rest"}).check()
        quiet = due - now()
        require(quiet > 2, "the handovers took too long")
        late_ms = round((reader.take(60).check().at - due) * 1000)
    return late_ms < args.limit_ms, f"the last call ended {quiet:.0f} s before the time; it came {late_ms} ms late"


run(case)
