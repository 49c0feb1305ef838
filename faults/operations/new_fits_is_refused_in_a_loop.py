#!/usr/bin/env python3
"""A change keeps a pool's items if its name and `id` stay, whatever becomes of `fits`.

The example `release` has one free truck, and no request. Only the `fits` of its trucks is edited. The control has
no truck.
"""

from pathlib import Path

from harness.cluster import Cluster, Verdict, options, run

ARGS = options(control=False)
FLAGS = "--param", "deadline=4h", "--param", "lease=30s", "--yes"


def case() -> Verdict:
    text = Path("examples/release/release.treo").read_text()
    with Cluster(3, "512m") as cluster:
        cluster.cli("deploy", cluster.file("release.treo", text), *FLAGS).check()
        if not ARGS.control:
            cluster.put("release/truck", "w", 1, {"id": "T1", "tonnes": 30}).check()
        edited = text.replace('"truck", "b.tonnes >= a.tonnes"', '"truck", "b.tonnes > a.tonnes"')
        change = cluster.cli("deploy", cluster.file("release.treo", edited), *FLAGS)
        return change.code == 0, f"the change exited with {change.code}: {change.last_line}"


if __name__ == "__main__":
    run(case)
