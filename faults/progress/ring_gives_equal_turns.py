#!/usr/bin/env python3
"""In a saturated ring over three sites, the worst-served step gets at least 0.7 of the best one's turns.

Each step needs two of the shared writers a, b and c, and one of its own.
Every writer puts again as soon as it is answered.
With `--patience 0` the nearest step gets most.
"""

from functools import partial

from harness.cluster import Verdict, background, now, options, require, run
from harness.sites import Client, Sites, pins

RING = """(a, b, c, p, q, r) {
  xrouter(a, al, ar) xrouter(b, bl, br) xrouter(c, cl, cr)
  syncdrain(ar, p) syncdrain(bl, p) syncdrain(br, q) syncdrain(cl, q) syncdrain(cr, r) syncdrain(al, r)
}"""


def case() -> Verdict:
    args = options(rtt="a-b=2ms,a-c=80ms,b-c=80ms", clients=1, patience="1s", seconds=20)
    with Sites("--rtt", args.rtt) as cluster:
        rules = pins(a="a p", b="b q", c="c r")
        cluster.try_deploy("ring", RING, "--patience", args.patience, rules=rules, parts="import reo.xrouter;").check()
        start = now() + 5
        end = start + args.seconds

        def write(port: str, number: int, via: int) -> int:
            client = Client(cluster, f"ring/{port}", f"writer-{number}", via)
            turns = 0
            while now() < end:
                turns += client.put(0, 3).ok and start < now() < end
            return turns

        writers = {
            port: [background(partial(write, port, number, place % 3)) for number in range(args.clients)]
            for place, port in enumerate("abcpqr")
        }
        turns = [sum(writer.result() for writer in port) for port in writers.values()][3:]
        require(max(turns) > 0, "nothing flows")
        share = min(turns) / max(turns)
        return share >= 0.7, f"the steps had {turns} turns, so the worst had {share:.2f} of the best's"


run(case)
