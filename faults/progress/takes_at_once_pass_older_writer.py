#!/usr/bin/env python3
"""Writers that wait behind a tree of mergers on several servers are served longest-waiting first.

Seven puts wait, each sent 0.2 s after the one before. One reader then sends seven takes, the first of them last, so
that all begin at once. In the order of their seqs, they must get the items oldest first.
With --control it sends each take after the answer to the one before.
"""

import time

from harness.cluster import Cluster, Verdict, options, run

WRITERS = list("dgehfij")
TREE = """(d, e, f, g, h, i, j, out) {
  sync(d, hub1) sync(e, hub1) sync(f, hub1) sync(g, hub2) sync(h, hub2) sync(i, hub3) sync(j, hub3)
  sync(hub2, hub4) sync(hub3, hub4) sync(hub1, hub0) sync(hub4, hub0) sync(hub0, out)
}"""
RULES = '[{nodes: "hub*", spread: true}]'


def served(cluster: Cluster, turn: int, singly: bool) -> str:
    for port in WRITERS:
        cluster.ask(0, f"tree/{port}", turn + 1, 30, port)
        time.sleep(0.2)
    seqs = range(turn * len(WRITERS) + 1, (turn + 1) * len(WRITERS) + 1)
    if singly:
        return "".join(cluster.ask(0, "tree/out", seq, 10).result().check().value for seq in seqs)
    later = [cluster.ask(0, "tree/out", seq, 10) for seq in seqs[1:]]
    time.sleep(0.2)
    return "".join(take.result().check().value for take in [cluster.ask(0, "tree/out", seqs[0], 10), *later])


def case() -> Verdict:
    args = options(control=False)
    with Cluster(6) as cluster:
        cluster.deploy("tree", TREE, RULES)
        served(cluster, 0, singly=True)
        orders = [served(cluster, turn, args.control) for turn in range(1, 5)]
        oldest_first = "".join(WRITERS)
        return set(orders) == {oldest_first}, f"the puts came in the order {oldest_first}, and were served as {orders}"


run(case)
