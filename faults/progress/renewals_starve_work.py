#!/usr/bin/env python3
"""A step that is enabled within reachable parts completes within a few round trips, and a take is not refused
while what it asks for is there all the time. So `work` gives a waiting job, however busy `result` is.

A `jobs` runs at site a, and its `result` port at site b, 30 ms away. Twenty workers hold a job each and renew their
leases, 200 times a second in all. More jobs wait, and another worker asks for them, five times with a timeout of 5 s.
--control: nobody renews."""

import random
import threading
import time

from harness.cluster import Cluster, Result, Verdict, background, now, options, run, say

BODY = '(in, work, result, out, failed) { jobs<"", "1h", 3, 1000>(in, work, result, out, failed) }'
RULES = '[{nodes: "result", site: b}, {nodes: "*", site: a}]'
TAKES = 5
ARGS = options(control=False, workers=20, rate=200, rtt="30ms")


class Distant(Cluster):
    def up(self, *_: object) -> Result:
        round_trips = ",".join(f"{pair}={ARGS.rtt}" for pair in ("a-b", "a-c", "b-c"))
        return super().up("--port", self.port, "--rtt", round_trips)


def case() -> Verdict:
    with Distant() as c:
        c.deploy("d", BODY, RULES)
        c.call(
            "put", {"port": "d/in", "client": "writer", "seq": 1, "values": list(range(ARGS.workers + TAKES))}
        ).check()
        stop = threading.Event()

        def renew(worker: int, ticket: str) -> int:
            seq, period = 0, ARGS.workers / ARGS.rate
            due = now() + random.uniform(0, period)
            while not stop.wait(max(0, due - now())):
                seq, due = seq + 1, now() + period * random.uniform(0.8, 1.2)
                c.put("d/result", f"w{worker}", seq, {"ticket": ticket, "extend": True}, 1, done=seq - 1).check()
            return seq

        tickets = [c.take("d/work", f"w{n}", 1).check().value["ticket"] for n in range(ARGS.workers)]
        began = now()
        renewers = [background(lambda n=n: renew(n, tickets[n])) for n in range(0 if ARGS.control else ARGS.workers)]
        time.sleep(3)
        waits = []
        for seq in range(1, TAKES + 1):
            sent = now()
            answer = c.take("d/work", "idle", seq, timeoutMs=5000)
            waits.append(round(now() - sent, 2))
            say(f"after {waits[-1]} s: {answer}")
            if answer.outcome == "unknown":
                break
        stop.set()
        rate = sum(renewer.result() for renewer in renewers) / (now() - began)
        return max(waits) < 3, f"beside {rate:.0f} renewals a second, takes of waiting jobs took {waits} s"


if __name__ == "__main__":
    run(case)
