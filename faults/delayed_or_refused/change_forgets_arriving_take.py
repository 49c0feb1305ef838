#!/usr/bin/env python3
"""A take that comes during a change is no less a reason than one that came before it. There is no fault.

The connector has a `lossy` before each of three readers, both before and after the change, which only makes a buffer
beside them longer. That buffer holds `--megabytes`. While the connector stands still, the readers send their takes,
and `--gap` s later a put comes. Each take has waited for many commits by then, so it must get the item.

priority: a high put comes, and later a low put and a take. The take must get the high item.
closed:   the client of a saved high put closes its connection. A take that comes later must not get its item.

With `--control` the first of these happens just before the change.
"""

import json
import time
from http.client import HTTPConnection
from urllib.parse import urlsplit

from harness.cluster import Cluster, Verdict, background, now, options, require, run, say, until
from harness.sites import Sites

OPTIONS = options(side=("lossy", "priority", "closed"), rtt=100, megabytes=40, gap=1.0, trials=4, control=False)
BODY = """(in, a, b, c, high, low, out, jobs, done) {{ lossy(in, a) lossy(in, b) lossy(in, c)
    prioritymerger(high, low, out) fifo<{0}>(jobs, done) }}"""


def trial(cluster: Cluster, number: int) -> bool:
    def change() -> None:
        cluster.try_deploy("feed", BODY.format(1000 + number), "--yes", rules=cluster.site_of(0)).check()

    def await_standstill() -> None:
        require(until(lambda: "chang" in str(cluster.call("why", {"port": "feed/in"}).body), 30, 0.02), "no change")
        time.sleep(OPTIONS.rtt / 500)

    link = HTTPConnection(urlsplit(cluster.servers[1].http).netloc)
    if OPTIONS.side == "closed":
        put = {"port": "feed/high", "client": f"gone{number}", "seq": 1, "value": "closed", "timeoutMs": 60_000}
        link.request("POST", "/v1/put", json.dumps(put))
        time.sleep(1)
    if not OPTIONS.control:
        changed = background(change)
        await_standstill()
    sent, tag = now(), str(number)
    link.close()
    takes = [cluster.ask(via, f"feed/{port}", 1, 30, None, tag) for via, port in enumerate("abc" * is_("lossy"))]
    if is_("priority"):
        cluster.ask(1, "feed/high", 1, 30, "high", tag)
    if OPTIONS.control:
        changed = background(change)
        await_standstill()
    time.sleep(OPTIONS.gap)
    gap = now() - sent
    if is_("lossy"):
        cluster.ask(0, "feed/in", 1, 30, "first", tag).result().check()
        changed.result()
        time.sleep(1)
        cluster.ask(0, "feed/in", 2, 30, "second", tag).result().check()
    else:
        cluster.ask(0, "feed/low", 1, 30, "low", tag)
        takes = [cluster.ask(0, "feed/out", 1, 30, None, tag)]
        takes[0].result()
        changed.result()
        cluster.ask(0, "feed/out", 2, 1, None, tag).result()
    got = [take.result().check().value for take in takes]
    say(f"the later requests came after {gap:.1f} s, and the readers got {got}")
    return set(got) == {{"lossy": "first", "priority": "high", "closed": "low"}[OPTIONS.side]}


def is_(side: str) -> bool:
    return bool(OPTIONS.side == side)


def case() -> Verdict:
    rtt = OPTIONS.rtt
    with Sites(*["--rtt", f"a-b={rtt}ms,a-c={rtt}ms,b-c={rtt}ms"] * (rtt > 0), heap="1g") as cluster:
        cluster.deploy("feed", BODY.format(1000), cluster.site_of(0))
        for batch in range(0, OPTIONS.megabytes, 5):
            for put in [cluster.ask(0, "feed/jobs", 1, 60, "x" * 1_000_000, str(batch + n)) for n in range(5)]:
                put.result().check()
        cluster.await_health()
        wrong = sum(not trial(cluster, number) for number in range(1, OPTIONS.trials + 1))
    return not wrong, f"what came {OPTIONS.gap} s earlier did not count in {wrong} of {OPTIONS.trials} changes"


run(case)
