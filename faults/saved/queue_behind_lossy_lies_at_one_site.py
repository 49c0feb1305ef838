#!/usr/bin/env python3
"""A queue whose reader is placed with copies at three sites survives the loss of one site.

A `lossy` with `durability: site` at c feeds a fifo of five places that is read at site a, with the default durability.
Of seven items, five pass into it, and then the three servers of c die. The reader at a must still get them. With
--fault cut, c is cut off before the first five are put, and must run on. With --old, that release deploys and fills
the connector, which is then only upgraded.
"""

import json
import time
from functools import partial
from pathlib import Path

from harness import cluster as library
from harness.cluster import Verdict, options, require, run, say, until
from harness.sites import Sites

ARGS = options(fault=("kill", "cut"), old="")
BODY = "(in, out) { lossy(in, x) fifo<5>(x, out) }"
RULES = [{"nodes": "out", "site": "a"}, {"nodes": "*", "site": "c", "durability": "site"}]


def put(c: Sites, numbers: range) -> None:
    for number in numbers:
        c.put("yard/in", "w", number, number).check()


def was_placed_anew(c: Sites, times: int) -> bool:
    return sum(server.log.read_text().count("anew") for server in c.servers) >= times


def case() -> Verdict:
    this = library.TIDELOCK
    library.TIDELOCK = Path(ARGS.old) if ARGS.old else this
    with Sites("--sites", "c,a,b", size=7, heap="256m") as c:
        deploy = c.try_deploy("yard", BODY, rules=json.dumps(RULES))
        require(deploy.code == 0, deploy.text)
        if ARGS.fault == "cut":
            time.sleep(2)
            c.partition("c", "a,b")
            time.sleep(3)
        put(c, range(1, 6))
        if ARGS.fault == "cut":
            c.heal()
        put(c, range(6, 8))
        time.sleep(2)
        if ARGS.old:
            c.down()
            library.TIDELOCK = this
            c.up().check()
            for times in 1, 2:
                until(partial(was_placed_anew, c, times), 20)
                require(until(lambda: c.cli("status", "--check").code == 0, 60), "the cluster did not become healthy")
                c.cli("upgrade", "--finish", "--yes")
            c.call("status", {}, 1)  # This ends a connection to the earlier process.
        say(c.cli("status", "yard").text)
        for server in 0, 3, 6:
            c.stop(server, "kill")
        time.sleep(3)
        items, last = c.drain("yard/out", 1, patience=15)
        return items == [1, 2, 3, 4, 5], f"with site c lost, the reader at a got {items}, and then {last}"


if __name__ == "__main__":
    run(case)
