#!/usr/bin/env python3
"""Takes for which their client has said `done` block nothing and never come back, also at level 3.

All servers run this release, but `upgrade --finish` has yet to run. A plain HTTP client takes three items, and the
queue gets partitions, if need be once the upgrade has been finished. `collect` must print each item once. With
--way done the client says done at partition 0, where its numbers go on; then `collect` must print nothing, and the
partitions can be removed. The control finishes the upgrade first.
"""

from harness.cluster import QUEUE, Cluster, Verdict, options, require, run, say
from harness.upgrading import EarlierRelease


def case() -> Verdict:
    chosen = options(old="", way=("collect", "done"), control=False)
    require(chosen.old, "give --old")
    earlier = EarlierRelease(chosen.old)
    with Cluster(1, "400m") as c:
        c.deploy("q", QUEUE)
        earlier.crash_and_upgrade(c)
        c._hang_up(0)
        if chosen.control:
            c.cli("upgrade", "--finish").check()
        c.call("put", {"port": "q/in", "client": "shop", "seq": 1, "values": ["a", "b", "c"]}).check()
        for seq in 1, 2, 3:
            c.take("q/out", "yard", seq).check()
        early = c.try_deploy("q", QUEUE, "--partitions", 2, "--yes")
        require(early.code == 0 or (early.code == 1 and "upgrade --finish" in early.text), early.text)
        c.cli("upgrade", "--finish")
        c.try_deploy("q", QUEUE, "--partitions", 2, "--yes").check()
        wanted, back = 3, 0
        if chosen.way == "done":
            reader = {"port": "q@0/out", "client": "yard"}
            c.call(
                "done", reader | {"done": 3, "generation": c.call("resume", reader).check().body["generation"]}
            ).check()
            undivided = c.try_deploy("q", QUEUE, "--yes")
            say("removing the partitions:", undivided.text)
            wanted, back = 0, undivided.code
        found = c.cli("collect", "q/out", "--client", "yard")
    return len(found.out.splitlines()) == wanted and not back, f"collect exits with {found.code}: {found.text!r}"


if __name__ == "__main__":
    run(case)
