#!/usr/bin/env python3
"""A take that came during a change counts, though the leader changes as the connector runs again (W1, S6, B3).

promises.md: such a request "is saved once that runs again. So for the last 2 s of a change, these ports only collect
requests and withdrawals". Readers behind a `lossy` each send a take while the connector stands still, and a put comes
1 s later. When the connector runs again, its server is stopped (`--fault`), `--after` s into those 2 s. Each take must
get the item. With `--control` no server is stopped.
"""

import time
from ast import literal_eval

from cluster import Verdict, background, now, options, require, run, say, until
from sites import Sites

READERS = 8
BODY = f"(in, out[1..{READERS}], jobs, done) {{ fifo<1000>(jobs, done) for i = 1..{READERS} lossy(in, out[i]) }}"


def case() -> Verdict:
    args = options(fault=("kill", "terminate"), after=0.0, rtt=120, megabytes=15, control=False)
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
        takes = [c.ask((via, third)[i % 2], f"feed/out[{i}]", 1, 40) for i in range(1, READERS + 1)]
        time.sleep(1)
        first = c.ask(via, "feed/in", 1, 40, "first")
        require(until(lambda: not stands_still(), 25, 0.02), "the connector did not run again")
        time.sleep(args.after)
        require(not first.done(), "the change was over too soon")
        say(f"the connector ran again {now() - sent - args.after:.1f} s after the takes were sent")
        if not args.control:
            c.stop(home, args.fault)
        put_at, end = first.result().check().at, changed.result().check().at
        say(f"the put completed at {put_at - sent:.1f} s, and the change at {end - sent:.1f} s")
        time.sleep(1)
        c.ask(via, "feed/in", 2, 40, "second").result().check()
        late = sum(take.result().check().value != "first" for take in takes)
    return not late, f"the item was lost past {late} of {READERS} waiting takes"


run(case)
