#!/usr/bin/env python3
"""A job with one try runs once, also if its attempt lay in a buffer while a server was taken back to 0.6.0 (`--old`).

A worker that confirms gets the attempt, and dies without a report. The job must leave by `failed`.
`--control` restarts the server on this release instead.
"""

from pathlib import Path

from harness import cluster as library
from harness.cluster import Verdict, options, require, run, say, until
from harness.mixed import THIS, Mixed

BODY = '(in, work, result, out, failed) { jobs<"", "4s", 1, 9>(in, mid, result, out, failed) fifo<9>(mid, work) }'


def case() -> Verdict:
    args = options(old="", control=False)
    require(args.old, "give --old")
    library.TIDELOCK = old = Path(args.old).absolute()
    with Mixed(heap="512m") as c:
        c.start_all(old)
        c.deploy("pay", BODY, c.site_of(0))
        c.switch(0, THIS, "terminate")
        require(until(lambda: c.leader("pay") == 0, 90), "s1 does not lead")
        require(c.take("pay/work", "early", 1, confirm=True, timeoutMs=0).outcome == "refused", "a take got something")
        c.put("pay/in", "shop", 1, "charge the card").check()
        c.switch(0, THIS if args.control else old, "terminate")
        require(until(lambda: c.leader("pay") == 0, 90), "s1 does not lead")
        takes = [c.take("pay/work", f"worker{n}", 1, confirm=True, timeoutMs=8000) for n in range(3)]
        say(*takes, sep="\n")
        failed = c.take("pay/failed", "audit", 1, timeoutMs=8000)
    runs = sum(take.ok for take in takes)
    return runs <= 1, f"workers got the job of one try {runs} times; failed gave {failed}"


if __name__ == "__main__":
    run(case)
