#!/usr/bin/env python3
"""Three servers share two cores with busy processes, and with a load that they cannot hold. None calls itself slow."""

import json
import os
import subprocess
import sys
from contextlib import ExitStack

from harness.cluster import Verdict, options, run, say
from harness.gray_faults import Gray


def case() -> Verdict:
    args = options(seconds=60, rate=20_000, hogs=4)
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:2])
    with Gray() as c, ExitStack() as hogs:
        load = ["examples/hard/handoff.yaml", "--rate", args.rate, "--duration", f"{args.seconds}s"]
        bench = c.start("bench", *load, stderr=subprocess.DEVNULL)
        for _ in range(args.hogs):
            hog = hogs.enter_context(subprocess.Popen([sys.executable, "-c", "while True: pass"]))
            hogs.callback(hog.kill)
        report = json.loads(bench.communicate()[0])
        say({key: report[key] for key in ("putsPerSecond", "maxMs", "violations")})
        found = [line for log in c.dir.glob("*.log") for line in log.read_text().splitlines() if "is slow" in line]
    for line in found:
        say(line)
    return not found, f"{len(found)} demotions in {args.seconds} s of even overload"


if __name__ == "__main__":
    run(case)
