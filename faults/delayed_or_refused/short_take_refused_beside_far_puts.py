#!/usr/bin/env python3
"""However short its timeout, a request is not refused while partners that were waiting for it stay free
(docs/api.md#http).

A reader at site a sends one batch of takes with a timeout of 0. An item for each has been waiting at site b for 3 s, so
all must complete. There is no fault and no load.

`--way blocked`: one client has 30 large puts for `left` waiting. Another client of that port has one for `right`, which
nobody reads. `--control` leaves that one out. `--way drops`: a buffer holds 60 items, of which a filter drops every
other one. With `--control` it drops none. `--uncut` runs either whole at site a.
"""

import time

from harness.cluster import Verdict, options, require, run, say, until
from harness.sites import Sites, pins

SORT = """(in, other, left, right) {
  sync(in, m) sync(other, m) filter<"value.to == 'left'">(m, left) filter<"value.to == 'right'">(m, right)
}"""
SIEVE = (
    '(in, other, left) { fifo<1000>(in, held) filter<"value % 2 == 0">(held, kept) sync(kept, left) sync(other, left) }'
)
TAKES = 30


def waiting(cluster: Sites) -> int:
    ports = cluster.call("inspect", {"connector": "sort"}).check().body["ports"]
    return sum(client["waiting"] for port in ports for client in port["clients"])


def case() -> Verdict:
    args = options(way=("blocked", "drops"), timeout_ms=0, control=False, uncut=False)
    with Sites("--rtt", "a-b=10ms,a-c=10ms,b-c=10ms", heap="1g") as cluster:
        if args.way == "blocked":
            cluster.deploy("sort", SORT, pins(a="*") if args.uncut else pins(b="in", c="other", a="*"))
            if not args.control:
                cluster.ask(1, "sort/in", 1, 90, {"to": "right"}, "-right")
            for seq in range(1, TAKES + 1):
                cluster.ask(1, "sort/in", seq, 90, {"to": "left", "pad": "x" * 450_000})
            require(until(lambda: waiting(cluster) == TAKES + (not args.control), 40), "the puts did not all arrive")
        else:
            cluster.deploy("sort", SIEVE, pins(a="*") if args.uncut else pins(b="in held kept", a="*"))
            values = list(range(0, 2 * TAKES, 2 if args.control else 1))
            cluster.call("put", {"port": "sort/in", "client": "w", "seq": 1, "values": values}).check()
        time.sleep(3)
        cluster.call(
            "take", {"port": "sort/left", "client": "r", "seq": 1, "count": TAKES, "timeoutMs": args.timeout_ms}
        )
        # A batch's answer holds only 1 MiB of items, so each outcome is read by a repeat.
        outcomes = [cluster.take("sort/left", "r", seq, timeoutMs=5000).outcome for seq in range(1, TAKES + 1)]
        say(outcomes)
        refused = outcomes.count("refused")
        return not refused, f"{refused} of {TAKES} takes were refused, though an item was waiting for each"


run(case)
