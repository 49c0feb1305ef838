#!/usr/bin/env python3
"""Puts that still wait a second after a named writer's `close()` are withdrawn (docs/clients.md).

This checkout's library has one small put saved at a server of release 0.4.0, whose folder `--release` names. The writer
is closed, and another session keeps the connection. A take after that must get nothing. With `--control` the server is
of this checkout.
"""

from pathlib import Path

from harness import cluster
from harness.closed_writer import take_after_close
from harness.cluster import Verdict, options, require, run


def case() -> Verdict:
    args = options(release="", control=False)
    if not args.control:
        require(args.release, "pass --release")
        cluster.TIDELOCK = Path(args.release, "bin/tidelock").absolute()
    return take_after_close(3)


run(case)
