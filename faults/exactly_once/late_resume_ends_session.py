#!/usr/bin/env python3
"""A `resume` whose timeout has passed does not end requests that the client makes later. A service sends
`resume` with a timeout of 1 s to a paused server, gives it up after 2 s, resumes at another server, and waits with a
take behind a `lossy`. The paused server wakes 5 s later. The take must wait on, and get the next item. With --close the
service closes the first connection when it gives up. --control sends no first `resume`."""

import json
import time
from http.client import HTTPConnection
from urllib.parse import urlsplit

from harness.cluster import Cluster, Verdict, background, options, run, say

ARGS = options(control=False, close=False, trials=3)


def trial(c: Cluster, number: int) -> bool:
    c.deploy(tap := f"tap{number}", "(in, x) { lossy(in, x) }", c.site_of(0))
    c.await_health()
    resume = {"port": f"{tap}/x", "client": "audit", "timeoutMs": 1000}
    link = HTTPConnection(urlsplit(c.servers[2].http).netloc)
    link.request("POST", "/v1/resume", json.dumps(resume))
    link.getresponse().read()
    c.fail("pause", 2)
    if not ARGS.control:
        link.request("POST", "/v1/resume", json.dumps(resume))
    time.sleep(2)
    if ARGS.close:
        link.close()
    c.call("resume", resume | {"timeoutMs": 30_000}, 0).check()
    take = background(lambda: c.take(f"{tap}/x", "audit", 1, timeoutMs=30_000))
    time.sleep(5)
    c.heal()
    time.sleep(1)
    c.put(f"{tap}/in", "w", 1, "item").check()
    say(tap, take.result())
    link.close()
    return take.result().ok


def case() -> Verdict:
    with Cluster(3, "384m", faults=True) as c:
        ended = [trial(c, number) for number in range(ARGS.trials)].count(False)
        return not ended, f"{ended} of {ARGS.trials} saved takes were ended by a resume that had been given up"


if __name__ == "__main__":
    run(case)
