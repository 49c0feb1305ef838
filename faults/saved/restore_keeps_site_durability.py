#!/usr/bin/env python3
"""A `durability: site` queue is restored with all its copies at the site that `--site` names, and runs there alone.

A cluster with too few machines gets it with copies elsewhere, and says so. It can be purged there.
"""

from pathlib import Path

from harness.cluster import QUEUE, Cluster, Verdict, require, run, until
from harness.servers_by_hand import ByHand

ITEMS = [1, 2, 3]


def start(cluster: ByHand, sites: str) -> None:
    for server, site in enumerate(sites):
        cluster.launch(server, [0, 1, 2], "--expect", len(sites), "--machine", f"m{server}", site=site)
    require(cluster.becomes_healthy(len(sites)), cluster.waits())


def back_up(folder: Path) -> None:
    with ByHand(heap="256m") as old:
        start(old, "aaab")
        old.deploy("q", QUEUE, '[{nodes: "*", site: a, durability: site}]')
        for item in ITEMS:
            old.put("q/in", "writer", item, item).check()
        old.cli("backup", folder).check()


def case() -> Verdict:
    with Cluster(heap="256m") as small, ByHand(heap="256m") as large:
        folder = small.root / "backups"
        back_up(folder)
        warned = "too few machines" in small.cli("restore", folder).check().text
        spread = small.drain("q/out")[0]
        purged = small.cli("purge", "q", "in->out", "--yes")
        small.kill_everything()

        start(large, "abddd")
        large.cli("restore", folder, "--site", "a=d").check()
        copies = sorted(large.fragment("q")["copies"])
        require(until(large.healthy, 30), large.waits())
        for server in 0, 1:
            large.stop(server, "kill")
        alone = large.drain("q/out", via=2)[0]
    if purged.code != 0:
        return False, purged.text
    right = warned and spread == alone == ITEMS and copies == ["s3", "s4", "s5"]
    return right, f"on {copies} the site alone gives {alone}; a small cluster gives {spread}, and warned: {warned}"


run(case)
