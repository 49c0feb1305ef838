#!/usr/bin/env python3
"""A part that has left a shard does not run again when all that shard's servers are put back (operations.md).

A cluster of three grows to six, so that s4's shard has its copies on s4, s5 and s6. They are backed up while it runs a
queue, which then moves to s1's shard. That shard and the catalog each have at most one copy there. s4 to s6 lose their
disks. The operator puts back their whole folders, and starts all servers, while a writer and a reader keep trying at
s4. Each acknowledged item must be taken once. s4 to s6 start first, or with `--together` all at once, which makes it a
race. `--control` puts back only their `groups/shard-N`. `--blocks` stands for disks that are rolled back block by
block, whose files keep their birth times.
"""

import signal
import time

from harness.backups import LATER, BackedUp
from harness.cluster import Verdict, options, require, run, say

OPTIONS = options(control=False, together=False, blocks=False, tries=1)
ALL = range(6)


def case() -> Verdict:
    with BackedUp(heap="256m") as cluster:
        cluster.grow_around_queue()
        folder, holders = f"groups/shard-{cluster.fragment('q')['shard']}", set(cluster.fragment("q")["copies"])
        time.sleep(1)
        cluster.back_up("backup")
        require(cluster.becomes_healthy(6), cluster.waits())
        cluster.call("move", {"connector": "q", "to": "s1"}).check()
        others = [cluster.fragment("q")["copies"], cluster.status()["catalog"]["copies"]]
        say(f"the old shard is on {sorted(holders)}; the new one and the catalog on {others}")
        require(all(len(holders & set(each)) < 2 for each in others), "bad places")
        require(cluster.take("q/out", "early", 1).value == 1, "the first item did not come")
        cluster.stop_all()
        cluster.back_up("end")
        first = list(ALL) if OPTIONS.together else LATER
        for attempt in range(1, OPTIONS.tries + 1):
            for server in ALL:
                cluster.put_back("end", server)
            for server in LATER:
                cluster.put_back("backup", server, folder if OPTIONS.control else "")
                if OPTIONS.blocks:
                    cluster.reseal(server)
            cluster.launch_apart(first)
            rest = [server for server in ALL if server not in first]
            taken = [1, *cluster.race_for_queue(LATER[0], lambda: cluster.launch_apart(rest))]
            say(f"try {attempt}: items 1 to 4 were acknowledged, and {taken} taken")
            if taken != [1, 2, 3, 4]:
                return False, f"{4 - len(set(taken))} lost and {len(taken) - len(set(taken))} doubled, in try {attempt}"
            cluster.stop_all(signal.SIGKILL)
        return True, f"nothing lost or doubled in {OPTIONS.tries} tries"


run(case)
