#!/usr/bin/env python3
"""A call without a timeout outwaits any outage, in each library.

A caller opens while one partition is down, and makes a call whose key belongs there. The partition returns after 20 s,
and the call must get its reply. With --control no server is killed."""

import time

from harness import services
from harness.cluster import Cluster, Verdict, finish, options, require, run
from harness.partitions import PARTITIONS, key_of, pick_victims

ECHO = '(ask, reply, unclaimed) { stamp(ask, asked) mailbox<"value.client", "1d", 1000>(asked, reply, unclaimed) }'
SOURCES = {
    "java": """
try (Tidelock cluster = Tidelock.connect(); Caller caller = cluster.caller("q/ask", "q/reply", "acme-1")) {
    System.out.println("open");
    System.out.println(caller.call(Payload.json("{\\"id\\": \\"" + args[0] + "\\"}")).text());
}
""",
    "python": """
import sys, tidelock
with tidelock.connect() as cluster, cluster.caller("q/ask", "q/reply", "acme-1") as caller:
    print("open")
    print(caller.call({"id": sys.argv[1]}).text())
""",
}


def case() -> Verdict:
    args = options(control=False, language=tuple(SOURCES))
    with Cluster(6, heap="400m") as c:
        c.try_deploy("q", ECHO, "--partitions", PARTITIONS, "--key", "id").check()
        victims, down, _ = pick_victims(c)
        for victim in () if args.control else victims:
            c.stop(c.index(victim), "kill")
        program = services.start(c, services.command(c, args.language, SOURCES[args.language]), key_of(down))
        require(services.hear(program) == "open", "the caller did not open")
        if not args.control:
            time.sleep(20)
            c.up().check()
        ended = finish(program, 60)
    return ended.code == 0, f"the call {'got its reply' if ended.code == 0 else 'failed: ' + ended.err.splitlines()[0]}"


if __name__ == "__main__":
    run(case)
