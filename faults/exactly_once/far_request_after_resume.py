"""A put that is sent after its client's `resume` has returned is not told that the client has resumed since.

Site b is `--rtt` ms from the two others. A client resumes at the leader, and at once puts through b's server. With
`--control` it first waits for a round trip."""

import time

from harness.cluster import Verdict, options, run, say
from harness.sites import Sites


def case() -> Verdict:
    args = options(control=False, rtt=140, trials=10)
    with Sites("--rtt", f"a-b={args.rtt}ms,b-c={args.rtt}ms,a-c=2ms") as c:
        port = c.queue_on(0) + "/in"
        leader, far = c.leader("cold0"), 1
        c.put(port, "warm", 1, 0, far).check()
        failed = 0
        for trial in range(args.trials):
            c.call("resume", {"port": port, "client": f"w{trial}"}, leader).check()
            time.sleep(args.rtt / 1000 if args.control else 0)
            say(answer := c.put(port, f"w{trial}", 1, trial, far))
            failed += not answer.ok
        return not failed, f"{failed} of {args.trials} puts from after the resume were turned away"


run(case)
