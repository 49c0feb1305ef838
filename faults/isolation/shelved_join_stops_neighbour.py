#!/usr/bin/env python3
"""Other connectors go on beside a `join` whose groups no longer fit the heaps (docs/promises.md, 6).

Under heaps of 4 GiB, a `join` gets 900,000 items with 100 keys at one input. All servers restart with 256 MB, and each
key gets one partner. Some time later, another connector's empty `join` on that shard must take 500 tiny items.
With `--way failover` the leader is then killed, and a plain queue must take a put within 5 s.
With --control it gets only 9,000 items.
"""

import time

from harness.cluster import Cluster, Verdict, options, run, say, until

BODY = '(in[1..2], out, late) { join<"value.k", "1d", 10000000>(in[1..2], out, late) }'
ITEMS = 500


def case() -> Verdict:
    args = options(way=("room", "failover"), groups=900_000, keys=100, rest=10, control=False)
    groups = 9000 if args.control else args.groups
    with Cluster(heap="4g") as c:

        def put(port: str, count: int) -> str:
            values = [{"k": key} for key in range(count)]
            return str(c.call("put", {"port": port, "client": "w", "seq": 1, "values": values, "timeoutMs": 3000}).body)

        queue = c.queue_on(0)
        for name in "large", "small":
            c.deploy(name, BODY, c.site_of(0))
        c.cli("put", "large/in[1]", feed="".join(f'{{"k":{n % args.keys}}}\n' for n in range(groups))).check()
        c.heap = "256m"
        c.kill_everything()
        c.up().check()
        c.call("status", {})  # Its connection has ended.
        say(put("large/in[2]", args.keys).count("completed"), "partners were put")
        time.sleep(args.rest)
        if args.way == "failover":
            leader = c.leader("large")
            began = time.monotonic()
            c.fail("kill", leader)
            until(lambda: c.put(f"{queue}/in", "w", 1, 1, via=c.others(leader)[0]).ok, 40)
            waited = time.monotonic() - began
            return waited < 5, f"the plain queue waited {waited:.1f} s"
        taken = put("small/in[1]", ITEMS).count("completed")
        say(c.cli("why", "small/in[1]").text)
        return taken == ITEMS and not c.dead(), f"the empty join took {taken} of {ITEMS} items; {c.dead()} servers died"


run(case)
