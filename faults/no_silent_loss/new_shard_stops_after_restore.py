#!/usr/bin/env python3
"""What a copy knew before a restore stops no shard, also one that was made since (docs/promises.md, promise 7).

A queue runs from site a to site b, and is backed up. It is then used, s3 is killed, and the backup is restored. Servers
join at c and a, and the writing half moves to a's new shard. s3 then returns while s2 stands still, so that its
copy tells the new shard how far the queue had got.
"""

import os
import signal
import time

from harness.cluster import QUEUE, Verdict, require, run, say, until
from harness.servers_by_hand import ByHand

SEEDS = [0, 1, 2]


def case() -> Verdict:
    with ByHand(heap="256m") as c:
        for server in SEEDS:
            c.launch(server, SEEDS)
        require(c.becomes_healthy(3), "the servers did not come up")
        c.deploy("q", QUEUE, '[{nodes: "in", site: a}, {nodes: "out", site: b}]')
        c.cli("backup", c.root / "backups").check()
        for seq in range(1, 6):
            c.put("q/in", "w", seq, seq).check()
            time.sleep(1.2)
        c.stop(2, "kill")
        c.cli("undeploy", "q", "--force", "--forget").check()
        c.cli("restore", c.root / "backups").check()
        c.launch(3, SEEDS, site="c")
        require(until(lambda: len(c.status().get("servers", [])) == 4, 30), "s4 did not join")
        c.launch(4, SEEDS, site="a")
        require(until(lambda: "q runs on s5" in c.cli("move", "q", "--to", "s5").text, 60), "nothing moved")
        os.kill(c.servers[1].pid, signal.SIGSTOP)
        c.launch(2, [0, 1, 2, 3, 4])
        time.sleep(8)
        os.kill(c.servers[1].pid, signal.SIGCONT)
        healthy = c.becomes_healthy(5, 30)
        say(c.cli("status").text)
    return healthy, "all shards run" if healthy else "a shard has stopped"


if __name__ == "__main__":
    run(case)
