#!/usr/bin/env python3
"""`undeploy --force` happens whole or not at all, also if the catalog changes leader meanwhile.

A change gathers a connector from sites b and c at site a. While the backlog is copied from b, site c is cut off, and
`undeploy --force` is told that it is recorded. The catalog's leader is restarted, and c returns. The connector must end
undeployed, or with all its items. With --control no server is restarted.
"""

import re

from harness.cluster import Verdict, background, options, require, run, say, until
from harness.long_queue import LongQueue, chunks
from harness.sites import Sites

BODY = "(in, out, x1, x2) { fifo<%d>(in, out) fifo<10>(x1, x2) }"
RULE = '- {nodes: "%s", site: %s, durability: site}\n'


class TwoQueues(LongQueue):
    BODY = BODY % 1_000_000


def case() -> Verdict:
    args = options(control=False, megabytes=200)
    with Sites("--sites", "a,b,c", "--rtt", "a-b=300ms", size=9, heap="256m") as c:
        queue = TwoQueues(c, rules=RULE % ("x*", "c") + RULE % ("*", "b"))
        queue.fill(args.megabytes)
        background(lambda: c.try_deploy(queue.name, BODY % 2_000_000, "--yes", rules=RULE % ("*", "a")))
        require(until(lambda: len(chunks(c, 0)) > 50, 120), "the copy did not begin")
        c.partition("c", "a,b")
        say(c.call("undeploy", {"name": queue.name, "force": True}, wait=200))
        if not args.control:
            c.stop(c.index(c.call("status", {}).check().body["catalog"]["leader"]), "kill")
        c.heal()
        c.up().check()
        if until(lambda: queue.name not in c.cli("status").text.split(), 20):
            return True, "it is undeployed"
        gaps = re.findall(r"no server that answers has \d+ of its chunks", c.cli("status").text)
        return not gaps and queue.drain(), f"it is still deployed: {gaps or queue.figure()}"


if __name__ == "__main__":
    run(case)
