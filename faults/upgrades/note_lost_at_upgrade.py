#!/usr/bin/env python3
"""docs/cli.md: a `take` that could not save `done` says "The next run on this machine skips the lines that were
written". That also holds if the outage was the servers' upgrade from 0.2.0, and the command line was upgraded first.

RELEASE, in the environment, is the folder of a built 0.2.0. With `--control` the servers are new from the start."""

from harness.cluster import Verdict, options, run
from harness.stopped_takes import take_through_upgrade


def case() -> Verdict:
    return take_through_upgrade(upgraded=options(control=False).control)


if __name__ == "__main__":
    run(case)
