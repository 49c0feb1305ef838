#!/usr/bin/env python3
"""Servers of the last release, whose bin/tidelock is `--old`, roll to this one, back, and through `upgrade --finish`.

In each stage connectors are deployed, changed, moved and undeployed, every kind of buffer gets an item, and a backup
is taken. Wiped servers get the other release's snapshots. In the end every item is there once and in order, and each
backup restores wherever its level is read.
"""

from functools import partial
from pathlib import Path

from harness import cluster as library
from harness.backups import SEEDS
from harness.cluster import Verdict, options, require, run, until
from harness.mixed import BACKUPS, KEEP, PLACES, THIS, Mixed, restored

OPTIONS = options(old="", churn_mib=80)


def has_three(folder: Path, pattern: str) -> bool:
    return len({path.parent for path in folder.glob(pattern)}) == 3


def roll(c: Mixed, old: Path) -> dict[str, Path]:
    c.start_all(old)
    c.deploy("keep", KEEP, PLACES)
    backups = {"old": c.work()}
    for server in SEEDS:
        c.switch(server, THIS, "terminate")
        backups["level 2"] = c.work()
    for server in SEEDS:
        c.churn(queue := c.queue_on(server), OPTIONS.churn_mib)
        snapshots = f"s?/groups/shard-{c.fragment(queue)['shard']}/data/snapshots/snapshot_*"
        require(until(partial(has_three, c.dir, snapshots), 90), "the shard's copies took no snapshots")
    for server, fault in zip(SEEDS, ("wipe", "kill", "kill")):
        c.switch(server, old, fault)
        c.work()
    for server, fault in zip(SEEDS, ("kill", "wipe", "terminate")):
        c.switch(server, THIS, fault)
    c.cli("upgrade", "--finish").check()
    library.TIDELOCK = THIS
    c.work()
    c.kill_everything()
    c.start_all(THIS)
    c.switch(0, THIS, "wipe")
    return backups | {"level 3": c.work()}


def case() -> Verdict:
    require(OPTIONS.old, "give --old")
    library.TIDELOCK = old = Path(OPTIONS.old).absolute()
    with BACKUPS:
        with Mixed(heap="512m") as c:
            backups = roll(c, old)
            wrong = c.lacks(c.stages)
        wrong += restored(backups["old"], THIS, THIS)
        wrong += restored(backups["level 2"], old, old)
        refusal = restored(backups["level 3"], old, THIS)
        wrong += [f"level 2 answered a later backup with {refusal}"] * ("upgrade --finish" not in str(refusal))
        wrong += restored(backups["level 3"], THIS, THIS)
    return not wrong, "; ".join(wrong) or f"all items of {c.stages} stages are there, also in the backups"


run(case)
