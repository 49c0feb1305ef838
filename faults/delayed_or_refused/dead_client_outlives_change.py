#!/usr/bin/env python3
"""An operation whose client has died stops waiting, also if a change had just redirected that client.

A service waits in a take at a queue and in a put at a `sync`. Neither port saves requests. The service stands still
through a change, so that it cannot follow the redirect, and is then killed. With `--control` there is no change.
"""

import signal
import time

from harness import services
from harness.cluster import Cluster, Verdict, options, require, run, until

BODY = "(in, out, left, right) { fifo<10>(in, out) sync(left, right) }"
SERVICE = """
import threading, tidelock
cluster = tidelock.connect()
threading.Thread(target=cluster.reader("q/out").take).start()
cluster.writer("q/left").put("dead")
"""


def waiting(c: Cluster) -> int:
    ports = c.call("inspect", {"connector": "q"}).check().body["ports"]
    return sum(client["waiting"] for port in ports for client in port["clients"])


def case() -> Verdict:
    args = options(control=False)
    with Cluster(size=1) as c:
        c.deploy("q", BODY)
        connector = c.call("describe", {"connector": "q"}).check().body["connector"]
        service = services.start(c, services.command(c, "python", SERVICE))
        require(until(lambda: waiting(c) == 2, 60), "the service's requests did not arrive")
        service.send_signal(signal.SIGSTOP)
        if not args.control:
            rules = [{"nodes": "*", "site": c.servers[0].site}]
            c.call("deploy", {"name": "q", "connector": connector, "placement": rules, "confirm": True}).check()
        service.kill()
        service.wait()
        time.sleep(3)
        c.put("q/in", "live", 1, "item").check()
        item = c.take("q/out", "live", 1, timeoutMs=1000)
        late = c.take("q/right", "live", 1, timeoutMs=1000)
    return item.ok and late.outcome == "refused", f"3 s after the death, the queue gave {item}, and the sync {late}"


run(case)
