#!/usr/bin/env python3
"""A part that has left a shard does not run again when the shard is put back (docs/operations.md).

The last server is backed up while it runs a queue, which then moves to s1's shard. That shard and the catalog are never
harmed. All copies of the last server's shard are lost. The operator puts back its whole folder, and starts all servers,
while a writer and a reader keep trying there. Each acknowledged item must be taken once. The shard's own servers start
first, or with `--together` all at once, which makes it a race. `--control` puts back only `groups/shard-N`.
"""

import signal
import time

from harness.backups import SEEDS, BackedUp
from harness.cluster import QUEUE, Verdict, options, require, run, say

OPTIONS = options(control=False, together=False, servers=6, tries=1)
ALL = range(OPTIONS.servers)
LAST = ALL[-1]


def case() -> Verdict:
    with BackedUp(heap="256m") as cluster:

        def launch(servers: list[int]) -> None:
            for server in servers:
                cluster.launch(server, SEEDS, "--machine", f"m{server}", "--expect", len(ALL))

        launch(list(ALL))
        require(cluster.becomes_healthy(len(ALL)), cluster.waits())
        cluster.deploy("q", QUEUE)
        cluster.call("move", {"connector": "q", "to": cluster.servers[LAST].id}).check()
        folder = f"groups/shard-{cluster.fragment('q')['shard']}"
        first = list(ALL) if OPTIONS.together else [cluster.index(name) for name in cluster.fragment("q")["copies"]]
        for item in 1, 2, 3:
            cluster.put("q/in", "w", item, item).check()
        time.sleep(1)
        cluster.back_up("backup")
        require(cluster.becomes_healthy(len(ALL)), cluster.waits())
        cluster.call("move", {"connector": "q", "to": "s1"}).check()
        require(cluster.take("q/out", "early", 1).value == 1, "the first item did not come")
        cluster.stop_all()
        cluster.back_up("end")
        for attempt in range(1, OPTIONS.tries + 1):
            for server in ALL:
                cluster.put_back("end", server)
            cluster.lose(folder)
            cluster.put_back("backup", LAST, folder if OPTIONS.control else "")
            launch(first)
            taken = [1, *cluster.race_for_queue(LAST, lambda: launch([s for s in ALL if s not in first]))]
            say(f"try {attempt}: items 1 to 4 were acknowledged, and {taken} taken")
            if taken != [1, 2, 3, 4]:
                return False, f"{4 - len(set(taken))} lost and {len(taken) - len(set(taken))} doubled, in try {attempt}"
            cluster.stop_all(signal.SIGKILL)
        return True, f"nothing lost or doubled in {OPTIONS.tries} tries"


run(case)
