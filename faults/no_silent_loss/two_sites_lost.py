#!/usr/bin/env python3
"""Two of three sites are lost for good. One command, `recover --all`, restarts every shard at the site that is left.
Every connector works again, and the command names each that has lost an item.
It also counts the acknowledged items that were lost. With --behind, the last site is cut off for that long before."""

import json
import threading
import time
from functools import partial
from itertools import count

from harness.cluster import Cluster, Result, Verdict, background, now, options, require, run, say, until

QUEUE = "(in, out) { fifo<100000>(in, out) }"
CUT = "(in, out) { sync(in, x) fifo<100000>(x, out) }"
CONNECTORS = {f"at_{site}": (QUEUE, f'[{{nodes: "*", site: {site}}}]') for site in "abc"} | {
    "split": (QUEUE, '[{nodes: "in", site: a}, {nodes: "out", site: b}]'),
    "cut": (CUT, '[{nodes: "in", site: a}, {nodes: "x", site: b}, {nodes: "out", site: b}]'),
}


class ThreeSites(Cluster):
    def up(self, *args: object) -> Result:
        return super().up(*args, *["--rtt", "a-b=4ms,a-c=10ms,b-c=12ms"] * ("--port" in args))


def case() -> Verdict:
    args = options(behind=0.0)
    with ThreeSites(6, heap="384m") as c:
        left = [index for index, server in enumerate(c.servers) if server.site == "c"]
        via = left[0]
        acknowledged: dict[str, list[int]] = {name: [] for name in CONNECTORS}
        over = threading.Event()

        def write(name: str, leader: int) -> None:
            for seq in count(1):
                if over.is_set() or not c.put(f"{name}/in", "w", seq, seq, leader, done=seq - 1, timeoutMs=2000).ok:
                    return
                acknowledged[name].append(seq)

        def examine(name: str) -> tuple[bool, int]:
            c.put(f"{name}/in", "later", 1, "later", via, timeoutMs=10_000)
            items = c.drain(f"{name}/out", via, 10)[0]
            lost = len(set(acknowledged[name]) - set(items))
            say(f"{name} lost {lost} of {len(acknowledged[name])}, and doubled {len(items) - len(set(items))}")
            return "later" in items, lost

        for name, (body, rules) in CONNECTORS.items():
            c.deploy(name, body, rules)
        for name in CONNECTORS:
            background(partial(write, name, c.leader(name, "in")))
        time.sleep(5)
        if args.behind:
            c.partition("c", "a,b")
            time.sleep(args.behind)
        for server in set(range(c.size)) - set(left):
            c.fail("kill", server)
        over.set()
        time.sleep(5)
        began = now()
        reply = c.cli("recover", "--all", "--yes", "--json", "--cluster", c.servers[via].address).check()
        require(until(lambda: c.call("status", {}, via).body.get("unavailable") == 0, 40), "a shard has no leader")
        took = now() - began
        works, lost = zip(*[each.result() for each in [background(partial(examine, name)) for name in CONNECTORS]])
    unnamed = {name for name, items in zip(CONNECTORS, lost) if items} - set(json.loads(reply.out)["connectors"])
    figure = f"recovery took {took:.0f} s; {sum(works)} of {len(works)} connectors work"
    return all(works) and not unnamed, f"{figure}, and {sum(lost)} acknowledged items were lost"


if __name__ == "__main__":
    run(case)
