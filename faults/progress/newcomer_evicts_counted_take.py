#!/usr/bin/env python3
"""A take with a timeout of 0 gets the item of a far writer that was waiting, though a younger take comes.

A patient reader joins the port while their step is under way, and must not be served first. There is no fault.
With `--writer` a near put comes with that reader. With `--control` nobody joins.
"""

import time

from harness.cluster import Verdict, options, require, run, say
from harness.sites import Sites, pins


def case() -> Verdict:
    args = options(rtt=200, tries=5, writer=False, control=False)
    with Sites("--rtt", f"a-b={args.rtt}ms,a-c=2ms,b-c={args.rtt}ms") as c:
        c.deploy("c", "(near, far, out) { sync(near, out) sync(far, out) }", pins(a="near out", b="far"))
        refused = 0
        for seq in range(1, args.tries + 2):
            others = [c.ask(1, "c/far", seq, 2, "far")]
            time.sleep(1.2)
            # The first pass only warms the servers up.
            take = c.ask(0, "c/out", seq, 0 if seq > 1 else 2)
            time.sleep(0.06)
            if not args.control:
                others.append(c.ask(0, "c/out", seq, 1, tag="-newcomer"))
            if args.writer:
                others.append(c.ask(0, "c/near", seq, 1, "near"))
            say(take.result(), "; the others:", [other.result() for other in others])
            require(take.result().status in (200, 409), take.result())
            refused += seq > 1 and not take.result().ok
    return refused == 0, f"{refused} of {args.tries} takes were refused, though a writer was waiting"


run(case)
