#!/usr/bin/env python3
"""A buffer takes puts while its reading end's site is away. Its writing half still has them when that site turns out to
be lost, so they come after `recover --all` (promise 2)."""

from harness.cluster import QUEUE, Verdict, options, require, run, say
from harness.servers_by_hand import ByHand

RULES = "[{nodes: in, site: a}, {nodes: out, site: d, durability: site}]"


def case() -> Verdict:
    options()
    with ByHand(heap="256m") as c:
        for server, site in enumerate("abcddd"):
            c.launch(server, [0, 1, 2], "--expect", 6, "--machine", f"m{server}", site=site)
        require(c.becomes_healthy(6), c.waits())
        c.deploy("q", QUEUE, RULES)
        for seq in 1, 2, 3:
            c.put("q/in", "writer", seq, seq).check()
            c.take("q/out", "early", seq).check()
        for server in 3, 4, 5:
            c.stop(server, "kill")
        later = [seq for seq in range(4, 24) if c.put("q/in", "writer", seq, seq).ok]
        require(later, "no put was acknowledged in the outage")
        say(c.cli("recover", "--all", "--yes").check().out)
        items = c.drain("q/out", patience=10)[0]
    return items[-len(later) :] == later, f"{later} were acknowledged in the outage, and {items} came"


if __name__ == "__main__":
    run(case)
