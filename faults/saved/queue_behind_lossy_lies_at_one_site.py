#!/usr/bin/env python3
"""A queue whose reader is placed with copies at three sites survives the loss of one site.

A `lossy` with `durability: site` at c feeds a fifo that is read at site a, with the default durability. Five items
pass into it, and then the three servers of c die. The reader at a must still get them. The control has a sync for
the lossy.
"""

import json
import time

from harness.cluster import Verdict, options, run, say
from harness.sites import Sites

ARGS = options(control=False)
BODY = f"""(in, out) {{ {"sync" if ARGS.control else "lossy"}(in, x) fifo<100>(x, out) }}"""
RULES = [{"nodes": "out", "site": "a"}, {"nodes": "*", "site": "c", "durability": "site"}]


def case() -> Verdict:
    with Sites("--sites", "c,a,b", size=7, heap="256m") as c:
        deploy = c.try_deploy("yard", BODY, rules=json.dumps(RULES))
        say(deploy.text)
        if deploy.code in (1, 2):
            return True, "the deploy was refused"
        for number in range(1, 6):
            c.put("yard/in", "w", number, number).check()
        time.sleep(2)
        say(c.cli("status", "yard").text)
        for server in 0, 3, 6:
            c.stop(server, "kill")
        time.sleep(3)
        items, last = c.drain("yard/out", 1, patience=15)
        return items == [1, 2, 3, 4, 5], f"with site c lost, the reader at a got {items}, and then {last}"


if __name__ == "__main__":
    run(case)
