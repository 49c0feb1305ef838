#!/usr/bin/env python3
"""A take that comes during a change is saved, so it outlives its server.

Readers behind a `lossy` each send a take to the connector's leader while the connector stands still. That server is
stopped (`--fault`) 1 s later, and a put comes through another. The readers come back only after the change, and each
must find that its take got the item. With `--control` no server is stopped.
"""

import time
from ast import literal_eval

from harness.cluster import Verdict, background, now, options, require, run, say, until
from harness.sites import Sites

READERS = 8
BODY = f"(in, out[1..{READERS}], jobs, done) {{ fifo<1000>(jobs, done) for i = 1..{READERS} lossy(in, out[i]) }}"


def case() -> Verdict:
    args = options(fault=("kill", "terminate"), rtt=120, megabytes=25, control=False)
    with Sites("--rtt", ",".join(f"{pair}={args.rtt}ms" for pair in ("a-b", "a-c", "b-c")), heap="1g") as c:
        c.await_health()
        via = c.index(c.call("status", {}).body["catalog"]["leader"])
        home, third = c.others(via)
        c.deploy("feed", BODY, c.site_of(home))
        for put in [c.ask(home, "feed/jobs", 1, 60, "x" * 1_000_000, str(n)) for n in range(args.megabytes)]:
            put.result().check()
        connector = c.call("describe", {"connector": "feed"}).check().body["connector"]
        rules = [{"nodes": "*", "site": c.servers[home].site}]
        longer = literal_eval(str(connector).replace("1000", "1001"))
        body = {"name": "feed", "connector": longer, "placement": rules, "confirm": True}

        def stands_still() -> bool:
            return "chang" in str(c.call("why", {"port": "feed/in"}, home).body)

        changed = background(lambda: c.call("deploy", body, via))
        require(until(stands_still, 15, 0.02), "no change")
        time.sleep(0.2)
        sent = now()
        takes = [c.ask(home, f"feed/out[{i}]", 1, 40) for i in range(1, READERS + 1)]
        time.sleep(1)
        require(stands_still() and not any(take.done() for take in takes), "the change was over too soon")
        if not args.control:
            c.stop(home, args.fault)
        first = c.ask(via, "feed/in", 1, 40, "first")
        put_at, end = first.result().check().at, changed.result().check().at
        say(f"the put completed at {put_at - sent:.1f} s, and the change at {end - sent:.1f} s")
        takes = [c.ask(third, f"feed/out[{i}]", 1, 40) for i in range(1, READERS + 1)]
        time.sleep(1)
        c.ask(via, "feed/in", 2, 40, "second").result().check()
        late = sum(take.result().check().value != "first" for take in takes)
    return not late, f"the item was lost past {late} of {READERS} waiting takes"


run(case)
