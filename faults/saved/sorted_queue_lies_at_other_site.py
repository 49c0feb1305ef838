#!/usr/bin/env python3
"""A queue whose reader has `durability: site` at b survives the loss of another site, as it did in 0.6.0.

A bag with `durability: site` at c sorts its items into two fifos. One of them is read at b. Five items pass into
it, and then the three servers of c die. The reader at b must still get them. The control has a fifo in place of the
bag.
"""

import json
import time

from harness.cluster import Verdict, options, run, say
from harness.sites import Sites

ARGS = options(control=False)
BODY = f"""(request, far, near) {{ {"fifo" if ARGS.control else "bag"}<100>(request, x)
  filter<"value > 0">(x, f) fifo<100>(f, far) filter<"value <= 0">(x, n) fifo<100>(n, near) }}"""
RULES = [{"nodes": "far", "site": "b", "durability": "site"}, {"nodes": "*", "site": "c", "durability": "site"}]


def case() -> Verdict:
    with Sites("--sites", "c,b,a", size=8, heap="256m") as c:
        deploy = c.try_deploy("yard", BODY, rules=json.dumps(RULES))
        say(deploy.text)
        if deploy.code in (1, 2):
            return True, f"the deploy was refused: {deploy.text}"
        for number in range(1, 6):
            c.put("yard/request", "w", number, number).check()
        time.sleep(2)
        say(c.cli("status", "yard").text)
        for server in 0, 3, 6:
            c.stop(server, "kill")
        time.sleep(3)
        items, last = c.drain("yard/far", 1, patience=15)
        return items == [1, 2, 3, 4, 5], f"with site c lost, the reader at b got {items}, and then {last}"


if __name__ == "__main__":
    run(case)
