#!/usr/bin/env python3
"""A change of a connector whose open groups no longer fit the heaps is made or refused, and kills no server.

Under heaps of 6 GiB, a `join` gets one item for each of 600,000 keys. All servers restart with 256 MB, so it sleeps.
It is then deployed with one more place. No server may die, and the items of a plain queue must come out.
`--control` leaves the change out. `--again` also starts the dead servers, to see whether they die anew.
`--way move --keys 1300000` moves it instead.
With `--way begun` the change is under way when the servers are stopped.
`--tools` then asks the tools, which must say that it sleeps, and purges it.
"""

import json
import subprocess
import time
from contextlib import suppress

from harness.cluster import Cluster, Verdict, finish, options, require, run, say, until
from harness.neighbours import ITEMS, fill_queue

WAYS = "change", "move", "begun"
JOIN = 'import reo.join; pairs(in[1..2], out, late) { join<"value.k", "1d", %d>(in[1..2], out, late) }'


def check_tools(c: Cluster) -> str:
    """Returns what is wrong."""
    for command in ("status", "--check"), ("why", "pairs/out"), ("inspect", "pairs"):
        result = c.cli(*command)
        if "pairs sleeps" not in result.text or ("--check" in command and result.code == 0):
            return f"{command} ended with {result.code}: {result.text}"
    for buffer in json.loads(c.cli("inspect", "pairs", "--json").out)["buffers"]:
        c.cli("purge", "pairs", buffer["name"], "--yes").check()
    return "" if until(lambda: c.cli("status", "--check").code == 0, 30) else "unhealthy after the purge"


def case() -> Verdict:
    args = options(way=WAYS, large="6g", small="256m", keys=600_000, control=False, again=False, tools=False)
    with Cluster(heap=args.large) as c:
        queue = fill_queue(c)
        c.cli("deploy", c.file("pairs.treo", JOIN % 10_000_000)).check()
        c.cli("move", "pairs", "--to", "s1").check()
        c.cli("put", "pairs/in[1]", feed="".join(f'{{"k":{key}}}\n' for key in range(args.keys))).check()
        deploy = ["deploy", c.file("pairs.treo", JOIN % 10_000_001), "--yes"]
        if args.way == "begun" and not args.control:
            c.start(*deploy)
            require(until(lambda: "changing" in json.dumps(c.call("status", {}).body), 20, 0.02), "no change began")
            time.sleep(0.5)
        c.heap = args.small
        c.kill_everything()
        c.up().check()
        if args.way == "begun":
            until(c.dead, 20)
        elif not args.control:
            require(not until(c.dead, 3), "a server died before the change")
            change = c.start(*(deploy if args.way == "change" else ["move", "pairs", "--to", "s2"]))
            until(lambda: c.dead() or change.poll() is not None, 35)
            with suppress(subprocess.TimeoutExpired):
                say(f"the {args.way}:", finish(change, 1).last_line)
        until(c.dead, 5)
        for _ in range(3 * args.again):
            until(lambda: c.dead() > 1, 30)
            say(f"{c.dead()} are dead, and are started again")
            c.start_up()
            time.sleep(20)
            c.reload()
        c.explain_deaths()
        if dead := c.dead():
            return False, f"{dead} servers died"
        if args.tools and (wrong := check_tools(c)):
            return False, wrong
        items = c.drain(f"{queue}/out", patience=10)[0]
        return len(items) == ITEMS and not c.dead(), f"{c.dead()} servers died, and {len(items)} of {ITEMS} items came"


if __name__ == "__main__":
    run(case)
