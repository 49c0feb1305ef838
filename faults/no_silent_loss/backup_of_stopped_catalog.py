#!/usr/bin/env python3
"""`backup` saves all connectors as of one instant, or fails (docs/operations.md, Backups).

The catalog's folders are put back from before a deploy and a change. The catalog notices and stops, and the connectors
run on. A backup that exits with 0 meanwhile, as a scheduled one might, must bring back their items. With --control the
catalog is left alone.
"""

import shutil

from harness.backups import CATALOG, SEEDS, BackedUp, copy
from harness.cluster import QUEUE, Verdict, options, require, run, say, until

ITEMS = [1, 2, 3]
NAMES = "changed", "later"


def launch_all(c: BackedUp) -> None:
    for server in SEEDS:
        c.launch(server, SEEDS)


def case() -> Verdict:
    args = options(control=False)
    with BackedUp(heap="256m") as c:
        launch_all(c)
        require(c.becomes_healthy(3), c.waits())
        c.deploy("changed", QUEUE)
        c.kill_everything()
        for server in c.servers:
            copy(server.data / CATALOG, c.root / server.id)
        launch_all(c)
        require(c.becomes_healthy(3), c.waits())
        c.try_deploy("changed", "(in, out) { fifo<2000>(in, out) }", "--yes").check()
        c.deploy("later", QUEUE)
        for name in NAMES:
            for item in ITEMS:
                c.put(f"{name}/in", "writer", item, item).check()
        if not args.control:
            c.kill_everything()
            for at, server in enumerate(c.servers):
                copy(c.root / server.id, server.data / CATALOG)
                c.reseal(at)
            launch_all(c)
            require(until(lambda: "recover" in "".join(c.waits()), 40), c.waits())
            say(c.waits())
        backup = c.cli("backup", c.root / "backup")
        say(backup.text)
        if backup.code != 0:
            return not args.control, "the backup was refused"

        c.kill_everything()
        for server in c.servers:
            shutil.rmtree(server.data)
        launch_all(c)
        require(c.becomes_healthy(3), c.waits())
        say(c.cli("restore", c.root / "backup").check().out)
        say(c.cli("status").text)
        items = {name: c.drain(f"{name}/out", patience=3)[0] for name in NAMES}
        return all(each == ITEMS for each in items.values()), f"the backup exited with 0, and brought back {items}"


if __name__ == "__main__":
    run(case)
