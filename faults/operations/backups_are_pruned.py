#!/usr/bin/env python3
"""`backup --keep` leaves the newest backups whole, and a metric gives the last one's age (docs/operations.md, Backups).

It deletes nothing while another command uses the folder, or if a manifest that should stay is damaged."""

import fcntl
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.cluster import Cluster, Verdict, require, run, until


def case() -> Verdict:
    with Cluster(3) as c, ThreadPoolExecutor() as pool:
        folder = Path(c.dir) / "backups"

        def numbers() -> list[int]:
            return sorted(int(file.name.split("-")[1]) for file in folder.glob("backup-*"))

        c.deploy("q", "(in, out) { fifo<10>(in, out) }")
        require("backup_age" not in c.metrics(0), "there is an age before any backup")
        for seq in 1, 2, 3:
            c.put("q/in", "w", seq, seq).check()
            c.cli("backup", folder).check()
        chunks = set(folder.glob("chunks/*/*"))

        newest = next(folder.glob("backup-000003-*"))
        content = newest.read_bytes()
        newest.write_bytes(content[:-1])
        refused = c.cli("backup", folder, "--keep", 2)
        require(refused.code == 1 and numbers() == [1, 2, 3, 4], f"it pruned past damage: {refused.last_line}")
        newest.write_bytes(content)

        with (folder / "lock").open() as lock:
            fcntl.lockf(lock, fcntl.LOCK_SH)
            pruning = pool.submit(c.cli, "backup", folder, "--keep", 3)
            while 5 not in numbers() and not pruning.done():
                time.sleep(0.1)
            time.sleep(1)
            require(numbers() == [1, 2, 3, 4, 5], "it pruned a folder that was in use")
        pruning.result().check()
        require(numbers() == [3, 4, 5] and bool(chunks - set(folder.glob("chunks/*/*"))), f"it left {numbers()}")
        c.cli("backup", folder, "--verify").check()

        before = c.metric("backup_age_seconds", 1)
        c.stop(1, "kill")
        c.up()
        until(lambda: "backup_age" in c.metrics(1), 20)
        after = c.metric("backup_age_seconds", 1)
        require(0 < before < after < 120, f"the ages are {before}, {after}")

        c.cli("undeploy", "q", "--force", "--forget").check()
        c.cli("restore", folder, "--backup", 3).check()
        taken = [c.take("q/out", "r", seq).value for seq in (1, 2, 3)]
    return taken == [1, 2, 3], f"the oldest backup that was kept has {taken}"


if __name__ == "__main__":
    run(case)
