#!/usr/bin/env python3
"""A put that is sent after its client's name was opened by a library is not turned away as older than that.

Site b is `--rtt` ms from the two others. A Python program opens a name and closes it, and the client then puts over
HTTP through b's server. With `--control` it first waits for a round trip."""

import time

from harness.cluster import Verdict, options, run, say
from harness.services import command, hear, start, tell
from harness.sites import Sites

SERVICE = """
import itertools, sys, tidelock
cluster = tidelock.connect()
for trial in itertools.count():
    sys.stdin.readline()
    cluster.writer(sys.argv[1], f"w{trial}").close()
    print("closed")
"""


def case() -> Verdict:
    args = options(control=False, rtt=140, trials=10)
    with Sites("--rtt", f"a-b={args.rtt}ms,b-c={args.rtt}ms,a-c=2ms") as c:
        port = c.queue_on(0) + "/in"
        leader, far = c.leader("cold0"), 1
        c.put(port, "warm", 1, 0, far).check()
        service = start(c, command(c, "python", SERVICE), port, addresses=c.servers[leader].address)
        failed = 0
        for trial in range(args.trials):
            tell(service)
            hear(service)
            time.sleep(args.rtt / 1000 if args.control else 0)
            c.call("resume", {"port": port, "client": f"w{trial}", "peek": True}, leader).check()
            say(answer := c.put(port, f"w{trial}", 1, trial, far))
            failed += not answer.ok
        return not failed, f"{failed} of {args.trials} puts from after the resume were turned away"


if __name__ == "__main__":
    run(case)
