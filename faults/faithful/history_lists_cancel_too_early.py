#!/usr/bin/env python3
"""A history lists a cancel after the renewals that counted as earlier, also if those crossed a cut.

A worker at another site keeps extending its lease, and the job is cancelled meanwhile. Every later renewal is refused,
so the history must have none after the cancel. In the control the worker's port is at the buffer's site.
"""

import time

from harness.cluster import Verdict, background, options, run, until
from harness.sites import Client, Sites, pins

ARGS = options(control=False, jobs=5)
BODY = """(in, work, result, out, failed, cancel, gone) {
  sync(result, r) cancellablejobs<"value", "1h", 2, 99>(in, work, r, out, failed, cancel, gone) }"""


def case() -> Verdict:
    with Sites("--rtt", "a-b=60ms,a-c=2ms,b-c=60ms", size=4, heap="256m") as c:
        rules = ("" if ARGS.control else pins(b="result")) + '- {nodes: "*", site: a}\n'
        c.try_deploy("yard", BODY, "--history", "1h", rules=rules).check()
        home, far = c.leader("yard", "cancel"), c.leader("yard", "result")
        orders, work, cancels = (Client(c, f"yard/{port}", "c", home) for port in ("in", "work", "cancel"))
        workers = [Client(c, "yard/result", f"w{number}", far) for number in range(4)]
        refused: list[int] = []

        def renew(worker: Client, ticket: object) -> None:
            while worker.put({"ticket": ticket, "extend": True}, 10).ok:
                pass
            refused.append(1)

        for job in range(ARGS.jobs):
            orders.put(job, 10).check()
            ticket = work.take(10).check().value["ticket"]
            for worker in workers:
                background(lambda: renew(worker, ticket))  # noqa: B023
                time.sleep(0.04)
            time.sleep(0.3)
            cancels.put(job, 10).check()
            until(lambda: len(refused) == (job + 1) * len(workers), 20)  # noqa: B023
        steps = c.call("history", {"connector": "yard", "limit": 1000}).check().body["steps"]
    ports = [step["operations"][0]["port"].removeprefix("yard/") for step in steps]
    early = sum(pair == ("cancel", "result") for pair in zip(ports, ports[1:]))
    listed = ports.count("cancel")
    return listed == ARGS.jobs and not early, f"{early} of {listed} cancels came too early"


if __name__ == "__main__":
    run(case)
