#!/usr/bin/env python3
"""A server of a lost cluster cannot stop the cluster into which that one's backup was restored.

Four servers are lost. Three empty ones start at the first three addresses, and get the backup. Then the
fourth old machine boots. A deploy must still work. With --control it stays off.
"""

import shutil
import time

from harness.cluster import QUEUE, Verdict, options, require, run, say
from harness.servers_by_hand import ByHand


def case() -> Verdict:
    control = options(control=False).control
    with ByHand(heap="256m") as c:

        def found(size: int) -> None:
            for server in range(size):
                c.launch(server, [0, 1, 2])
            require(c.becomes_healthy(size), c.waits())

        found(4)
        c.deploy("q", QUEUE)
        c.cli("backup", c.root / "backup").check()
        for server in range(4):
            c.stop(server, "kill")
        for lost in c.servers[:3]:
            shutil.rmtree(lost.data)
        found(3)
        c.cli("restore", c.root / "backup").check()
        if not control:
            c.launch(3, [0, 1, 2])
        time.sleep(10)
        say(c.waits())
        deploy = c.try_deploy("next", QUEUE, "--cluster", c.servers[0].address)
    return deploy.code == 0, f"the deploy ended with {deploy.code}: {deploy.last_line}"


if __name__ == "__main__":
    run(case)
