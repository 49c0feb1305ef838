#!/usr/bin/env python3
"""/readyz is 200 only while every shard that the server holds has a leader. It is used to send traffic.

s2's disk hangs, a connector is deployed, and s2 is then cut off, as when a network disk and the network fail.
No put through s2 can complete, so within 20 s it must say 503. With `--control` the disk does not hang.
Needs root and loop devices.
"""

import time
from http.client import HTTPConnection

from harness import volumes
from harness.cluster import Cluster, Verdict, options, run, say, until


def case() -> Verdict:
    args = options(control=False)
    with Cluster(heap="256m", faults=True) as c, volumes.own_volume(c, 1) as volume:

        def readiness() -> int:
            link = HTTPConnection(c.servers[1].http.removeprefix("http://"), timeout=5)
            link.request("GET", "/readyz")
            return link.getresponse().status

        if not args.control:
            volumes.hang(volume)
        queue = c.queue_on(0)
        time.sleep(2)
        c.fail("cut", 1)
        until(lambda: readiness() == 503, 20)
        status = readiness()
        say("a put through s2:", c.put(f"{queue}/in", "writer", 1, 1, 1, timeoutMs=1000))
    return status == 503, f"the server that is cut off answers /readyz with {status}"


if __name__ == "__main__":
    run(case)
