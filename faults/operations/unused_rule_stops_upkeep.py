#!/usr/bin/env python3
"""`purge` and `dead` work where the cluster can no longer meet a connector's placement (CHANGELOG.md).

A queue's nodes are pinned to site a, and a last rule sends all others, of which it has none, to site d. The only server
at d is removed. The queue must still be purged. With --control that rule has a node.
"""

from harness.cluster import QUEUE, Verdict, options, require, run
from harness.servers_by_hand import ByHand


def case() -> Verdict:
    second = "" if options(control=False).control else "{nodes: out, site: a}, "
    with ByHand(heap="256m") as c:
        for server, site in enumerate("abcd"):
            c.launch(server, [0, 1, 2], "--expect", 4, "--machine", f"m{server}", site=site)
        require(c.becomes_healthy(4), c.waits())
        c.deploy("q", QUEUE, f'[{{nodes: in, site: a}}, {second}{{nodes: "*", site: d}}]')
        c.put("q/in", "writer", 1, 1).check()
        c.cli("remove", "s4").check()
        purged = c.cli("purge", "q", "in->out", "--yes")
    return purged.code == 0, purged.text


if __name__ == "__main__":
    run(case)
