#!/usr/bin/env python3
"""Beside running servers of 0.4.0, whose bin/tidelock is `--old`, this release refuses to start, says what to do
and leaves the folder as it was. Stopped whole, the cluster gets level 2 and keeps every item, and so does its backup.

With `--then`, the bin/tidelock of 0.5.0, the servers have been rolled to that, and its upgrade was not finished.
"""

from pathlib import Path

from harness import cluster as library
from harness.backups import SEEDS
from harness.cluster import Verdict, options, require, run, say, until
from harness.mixed import BACKUPS, KEEP, PLACES, THIS, Mixed, restored


def files(folder: Path) -> dict[Path, int]:
    return {path: path.stat().st_ctime_ns for path in folder.rglob("*")}


def case() -> Verdict:
    args = options(old="", then="")
    require(args.old, "give --old")
    library.TIDELOCK = old = Path(args.old).absolute()
    with BACKUPS:
        with Mixed(heap="512m") as c:
            c.start_all(old)
            c.deploy("keep", KEEP, PLACES)
            if args.then:
                old = Path(args.then).absolute()
                for server in SEEDS:
                    c.switch(server, old, "terminate")
            backup = c.work()
            c.stop(2)
            before = files(c.servers[2].data)
            c.run_on(2, THIS)
            require(until(lambda: not c.alive(2), 60), "it runs beside the old servers")
            say(refusal := c.servers[2].log.read_text().splitlines()[-1])
            wrong = ["the refusal does not say what to do"] * ("stop them all" not in refusal)
            wrong += ["the folder was touched"] * (files(c.servers[2].data) != before)
            c.run_on(2, old)
            c.settle()
            c.kill_everything()
            library.TIDELOCK = THIS
            c.start_all(THIS)
            wrong += [f"the level is {c.status()['level']}"] * (c.status()["level"] != 2)
            c.work()
            wrong += c.lacks(c.stages)
        wrong += restored(backup, THIS, THIS)
    return not wrong, "; ".join(wrong) or "it was refused, and then kept every item"


run(case)
