#!/usr/bin/env python3
"""Backups that are taken under load, moves and changes each restore to one instant, in a cluster of any size.

With --fault, a server fails at about the moment of each cut. The backup must still succeed, and be right.
"""

import random
import time

from harness.backup_load import Load
from harness.cluster import Cluster, Verdict, background, options, run

OPTIONS = options(servers=3, backups=3, fault=("none", "kill", "pause", "cut"))


def case() -> Verdict:
    with Cluster(faults=OPTIONS.fault != "none") as source:
        load = Load(source)
        load.move_and_change()
        time.sleep(1)
        backups = []
        for number in range(OPTIONS.backups):
            backup = background(load.back_up)
            if OPTIONS.fault != "none":
                time.sleep(random.uniform(0.3, 1.5))
                source.fail(OPTIONS.fault, number % 3)
            backups.append(backup.result())
            if OPTIONS.fault != "none":
                source.heal()
                source.up().check()
                source.await_health()
        load.stop()
        source.kill_everything()
        source.cli("backup", load.folder, "--verify").check()
        with Cluster(OPTIONS.servers, heap="512m") as target:
            problems = [problem for taken in backups for problem in load.restore_and_check(target, taken)]
            target.await_health()
    operations = sum(load.counts().values())
    return not problems, f"{len(backups)} backups during {operations} operations; problems: {problems[:5]}"


run(case)
