#!/usr/bin/env python3
"""Items that release 0.6.0 let a new division strand are found and collected after the upgrade. Needs --old FOLDER.

A reader without a name takes 20 items, and the queue then gets partitions. Before `upgrade --finish`, `collect --keep`
must show them. After it, they must refuse another division until `collect` has them. A redeploy keeps the history.
"""

from harness.cluster import QUEUE, Cluster, Verdict, options, require, run
from harness.upgrading import EarlierRelease

ITEMS = 20
READER = "tmp-gone"


def case() -> Verdict:
    folder = options(old="").old
    require(folder, "give --old")
    earlier = EarlierRelease(folder)
    with Cluster(3, "256m") as c:

        def divide(count: int, *flags: str) -> int:
            return c.try_deploy("q", QUEUE, "--partitions", count, "--key", "id", "--yes", *flags).code

        def collect(*flags: str) -> int:
            return len(c.cli("collect", "q/out", "--client", READER, *flags).check().out.splitlines())

        c.deploy("q", QUEUE)
        for seq in range(1, ITEMS + 1):
            c.put("q/in", "shop", seq, {"id": seq}).check()
            c.take("q/out", READER, seq).check()
        require(divide(2, "--history", "1h") == 0, "the earlier release refused the division")
        earlier.crash_and_upgrade(c)
        shown = READER in c.cli("inspect", "q").check().out, collect("--keep")
        c.cli("upgrade", "--finish").check()
        seen = shown, divide(3), collect(), divide(3), records(c)
    return seen == ((True, ITEMS), 1, ITEMS, 0, True), f"shown, refused, collected, divided, recording: {seen}"


def records(c: Cluster) -> bool:
    return "history" in c.call("describe", {"connector": "q@2"}, via=1).check().body["settings"]


if __name__ == "__main__":
    run(case)
