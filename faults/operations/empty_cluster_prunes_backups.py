#!/usr/bin/env python3
"""A nightly `backup --keep` that goes on after a disaster deletes no backup from before it (docs/operations.md).

A queue with one item is backed up. A new cluster then has the same connector, without the item. With --way emptied,
the same cluster has no connector, as before a restore. Either is backed up twice with `--keep 1`.
"""

from pathlib import Path

from harness.cluster import QUEUE, Cluster, Verdict, options, require, run, say

ARGS = options(way=("replaced", "emptied"))


def back_up_twice(c: Cluster, folder: Path) -> None:
    for _ in range(2):
        say(c.cli("backup", folder, "--keep", 1).check().text)


def case() -> Verdict:
    with Cluster(1) as c:
        folder = Path(c.dir) / "backups"
        c.deploy("q", QUEUE)
        c.put("q/in", "w", 1, 7).check()
        c.cli("backup", folder).check()
        c.cli("undeploy", "q", "--force", "--forget").check()
        if ARGS.way == "emptied":
            back_up_twice(c, folder)
        else:
            with Cluster(1) as new:
                new.deploy("q", QUEUE)
                back_up_twice(new, folder)
        left = sorted(int(file.name.split("-")[1]) for file in folder.glob("backup-*"))
        if left != [1, 3]:
            return False, f"the folder has the backups {left}"
        if ARGS.way == "emptied":
            refusal = c.cli("restore", folder)
            require(refusal.code == 1 and "--backup 1" in refusal.text, f"the empty one was restored: {refusal.text}")
        c.cli("restore", folder, "--backup", 1).check()
        item = c.take("q/out", "r", 1).value
    return item == 7, f"the backup from before has {item}"


if __name__ == "__main__":
    run(case)
