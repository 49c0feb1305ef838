#!/usr/bin/env python3
"""Puts that still wait a second after a named writer's `close()` are withdrawn (docs/clients.md).

A named writer on a link of 4 Mbit/s has a small put saved at the high input of a `prioritymerger` that nobody reads,
and three of 1 MB on their way. It is closed, and another session keeps the connection. A take 6 s after `close()` has
returned must get nothing. With `--control` the link has 800 Mbit/s.
"""

from harness.closed_writer import take_after_close
from harness.cluster import Verdict, options, run


def case() -> Verdict:
    args = options(control=False, mbits=4)
    return take_after_close(6, large_puts=3, mbit=800 if args.control else args.mbits)


run(case)
