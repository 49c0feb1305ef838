#!/usr/bin/env python3
"""`inspect` and `collect` find kept takes where no port runs, and `collect` releases them, once.

A client takes 60 items and never says done. Then, by --way, the connector is undeployed, or gets another name for the
port after that, or goes from four partitions to two. With --large the items are so big that their outcomes go to disk.
"""

import json

from harness.cluster import QUEUE, Cluster, Verdict, options, require, run

ITEMS = 60


def case() -> Verdict:
    chosen = options(way=("undeploy", "rename", "fewer"), large=False)
    pad = "x" * (200_000 if chosen.large else 1)
    lines = [json.dumps({"id": number, "pad": pad}) for number in range(ITEMS)]
    with Cluster(1) as c:
        division = ["--partitions", 4, "--key", "id"] * (chosen.way == "fewer")
        c.try_deploy("q", QUEUE, *division).check()
        c.cli("put", "q/in", feed="\n".join(lines) + "\n").check()
        for port in [f"q@{index}/out" for index in range(4)] if division else ["q/out"]:
            seq = 1
            while c.take(port, "billing", seq, timeoutMs=200).ok:
                seq += 1
        if division:
            c.try_deploy("q", QUEUE, "--partitions", 2, "--key", "id", "--yes").check()
        else:
            c.cli("undeploy", "q").check()
        if chosen.way == "rename":
            c.try_deploy("q", QUEUE.replace("out", "tasks")).check()

        def is_listed() -> bool:
            return any("closed" in row and "billing" in row for row in c.cli("inspect", "q").out.splitlines())

        def collect(*flags: str) -> list[str]:
            return sorted(c.cli("collect", "q/out", "--client", "billing", *flags).out.splitlines())

        require(len(set(lines)) == ITEMS, "the items are not distinct")
        listed, shown, got = is_listed(), collect("--keep"), collect()
        left = len(collect()) + is_listed()
    right = listed and shown == got == sorted(lines) and not left
    return (
        right,
        f"listed: {listed}; of {ITEMS} items --keep shows {len(shown)}, collect gets {len(got)}, {left} are left",
    )


if __name__ == "__main__":
    run(case)
