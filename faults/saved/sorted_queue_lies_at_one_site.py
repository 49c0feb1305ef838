#!/usr/bin/env python3
"""A queue whose reader is placed with copies at three sites survives the loss of one site, as it did in 0.6.0.

A bag with `durability: site` at c sorts its items into two fifos. One of them is read at site a, with the default
durability. Five items pass through the bag into it, and then the three servers of c die. The reader at a must still
get them. With --way upgrade the connector is deployed and filled by 0.6.0 (--old), and then only upgraded. The
control has a fifo in place of the bag.
"""

import json
import time
from pathlib import Path

from harness import cluster as library
from harness.cluster import Verdict, options, require, run, say, until
from harness.sites import Sites

ARGS = options(way=("deploy", "upgrade"), control=False, old="")
BODY = f"""(request, far, near) {{ {"fifo" if ARGS.control else "bag"}<100>(request, x)
  filter<"value > 0">(x, f) fifo<100>(f, far) filter<"value <= 0">(x, n) fifo<100>(n, near) }}"""
RULES = [{"nodes": "far", "site": "a"}, {"nodes": "*", "site": "c", "durability": "site"}]


def case() -> Verdict:
    this = library.TIDELOCK
    if ARGS.way == "upgrade":
        library.TIDELOCK = Path(ARGS.old)
    with Sites("--sites", "c,a,b", size=7, heap="256m") as c:
        deploy = c.try_deploy("yard", BODY, rules=json.dumps(RULES))
        say(deploy.text)
        if deploy.code in (1, 2):
            return True, "the deploy was refused"
        for number in range(1, 6):
            c.put("yard/request", "w", number, number).check()
        time.sleep(2)
        if ARGS.way == "upgrade":
            say(c.cli("status", "yard").text)
            c.down()
            library.TIDELOCK = this
            c.up().check()
            until(lambda: any("anew" in server.log.read_text() for server in c.servers), 20)
            require(until(lambda: c.cli("status", "--check").code == 0, 60), "the cluster did not become healthy")
            c.call("status", {}, 1)  # This ends a connection to the earlier process.
        say(c.cli("status", "yard").text)
        for server in 0, 3, 6:
            c.stop(server, "kill")
        time.sleep(3)
        items, last = c.drain("yard/far", 1, patience=15)
        return items == [1, 2, 3, 4, 5], f"with site c lost, the reader at a got {items}, and then {last}"


if __name__ == "__main__":
    run(case)
