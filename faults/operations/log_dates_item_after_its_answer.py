#!/usr/bin/python3
"""A log's `at` is its step's time of day, so it lies before the put's answer, and a seek to a later time passes the
item.

The put port is at site a, and the log at site b. The case notes the time once the put has been answered, reads the
item's `at`, and seeks to the noted time. `--control` leaves the connector uncut.
"""

import time
from datetime import UTC, datetime

from harness.cluster import Cluster, Result, Verdict, options, run, say

ARGS = options(rtt_ms=100, rounds=20, control=False)


class Sites(Cluster):
    def up(self, *args: object) -> Result:
        return super().up(*args, "--rtt", ",".join(f"{pair}={ARGS.rtt_ms}ms" for pair in ("a-b", "a-c", "b-c")))


def case() -> Verdict:
    with Sites(3, heap="384m") as cluster:
        rules = f'[{{nodes: in, site: {"b" if ARGS.control else "a"}}}, {{nodes: "*", site: b}}]'
        cluster.deploy("topic", '(in, out) { sync(in, m) log<"1h", 1000>(m, out) }', rules)
        writer, late, found = cluster.leader("topic", "in"), [], 0
        for seq in range(1, ARGS.rounds + 1):
            cluster.put("topic/in", "writer", seq, seq, writer).check()
            answered = time.time() + 0.002
            item = cluster.take("topic/out", "reader", seq, writer).check().value
            late.append(datetime.fromisoformat(item["at"]).timestamp() - answered)
            to = datetime.fromtimestamp(answered, UTC).isoformat(timespec="milliseconds")
            sought = cluster.call("seek", {"port": "topic/out", "client": "audit", "to": to}).check()
            found += sought.body["offset"] <= item["offset"]
        say(f"at - answer, in ms: {[round(1000 * each) for each in late]}")
        wrong = sum(each > 0 for each in late)
        return (
            not wrong,
            f"{wrong} of {ARGS.rounds} items are dated after their answer, and {found} seeks gave them",
        )


if __name__ == "__main__":
    run(case)
