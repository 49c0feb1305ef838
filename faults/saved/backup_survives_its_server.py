#!/usr/bin/env python3
"""A backup that is killed spoils no earlier one, and one whose server dies midway ends well.
Each sends only what is new."""

import json

from harness import backlogs
from harness.cluster import Cluster, Verdict, finish, require, run, until

SIZE = 2000


def case() -> Verdict:
    with Cluster(heap="2g") as c:
        folder = c.root / "backups"

        def await_chunks() -> None:
            before = len(list(folder.glob("chunks/*/*")))
            require(until(lambda: len(list(folder.glob("chunks/*/*"))) > before + 8, 60, 0.005), "nothing was saved")

        c.deploy("q", backlogs.QUEUE)
        backlogs.fill(c, "q/in", range(1000), SIZE)
        c.cli("backup", folder).check()
        backlogs.fill(c, "q/in", range(1000, 30_000), SIZE)
        leader = c.leader("q")

        c.start("backup", folder)
        await_chunks()
        c.kill_commands()
        checked = json.loads(c.cli("backup", folder, "--verify", "--json").out)
        if not checked["ok"] or len(checked["backups"]) != 1:
            return False, f"after a backup was killed: {checked}"

        command = c.start("backup", folder)
        await_chunks()
        c.fail("kill", leader)
        if (result := finish(command)).code != 0:
            return False, f"with its server killed: {result.text}"

        c.cli("take", "q/out", "--count", 333).check()
        backlogs.fill(c, "q/in", range(30_000, 30_500), SIZE)
        saved = json.loads(c.cli("backup", folder, "--json").check().out)
        c.kill_everything()
        with Cluster(1) as target:
            target.cli("restore", folder).check()
            whole = backlogs.holds(target, "q/out", range(333, 30_500), SIZE)
    figure = f"after 1 MB of puts, sent {saved['sentBytes']} of {saved['bytes']} bytes; restored whole: {whole}"
    return whole and saved["sentBytes"] < 3e6, figure


run(case)
