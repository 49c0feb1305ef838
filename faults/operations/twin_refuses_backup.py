#!/usr/bin/env python3
"""A healthy cluster's backup can be restored into a new cluster of the very same size and heaps (docs/operations.md,
Backups: "into a cluster of any size").

The cluster has 12,000 queues, which is four fifths of what its heaps admit, and 120 of them hold 8,000 numbers each.
With `--control` they hold 1,000.
"""

from harness.backup_load import complete
from harness.cluster import Cluster, Verdict, background, options, run

OPTIONS = options(control=False, queues=12_000, heap="512m")
ITEMS = 1000 if OPTIONS.control else 8000
WIDE = "<n:int>(in[1..n], out[1..n]) { for i = 1..n { fifo<1000000>(in[i], out[i]) } }"


def fill(cluster: Cluster, name: str) -> None:
    for queue in range(1, 41):
        for seq in range(1, ITEMS, 1000):
            request = {"port": f"{name}/in[{queue}]", "client": "writer", "seq": seq, "done": seq - 1}
            values = list(range(seq, seq + 1000))
            next(
                filter(
                    lambda answer: answer.ok,
                    (complete(cluster, "put", request | {"values": values}) for _ in range(20)),
                )
            )


def case() -> Verdict:
    with Cluster(heap=OPTIONS.heap) as source:
        for server in range(3):
            size = f"n={OPTIONS.queues // 3}"
            source.try_deploy(f"wide{server}", WIDE, "--param", size, rules=source.site_of(server)).check()
        for filled in [background(lambda server=server: fill(source, f"wide{server}")) for server in range(3)]:
            filled.result()
        source.await_health()
        source.cli("backup", folder := source.root / "backups").check()
        source.cli("backup", folder, "--verify").check()
        source.kill_everything()
        with Cluster(heap=OPTIONS.heap) as twin:
            if (restore := twin.cli("restore", folder)).code != 0:
                return False, f"the restore exited with {restore.code}: {restore.last_line}"
            first = complete(twin, "take", {"port": "wide0/out[40]", "client": "reader", "seq": 1}).value
    return first == 1, f"the backup was restored, and a queue's first item is {first}"


run(case)
