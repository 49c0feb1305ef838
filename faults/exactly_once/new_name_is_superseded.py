#!/usr/bin/env python3
"""Only a request from before a `resume` or `forget` of its client gets the 503 that says so.

`--names` clients resume at a port. Then a follower is paused with the first put of a new name in its socket, and the
connector is moved. When the follower wakes, the put must fire. With `--control` no other client comes."""

import time

from harness.cluster import Cluster, Verdict, options, run
from harness.crowded_port import CrowdedPort


def case() -> Verdict:
    args = options(control=False, names=1500)
    with Cluster(heap="512m") as c:
        port = CrowdedPort(c)
        port.crowd(0 if args.control else args.names)
        time.sleep(1)
        held = port.hold_put()
        port.move()
        return port.release(held)


if __name__ == "__main__":
    run(case)
