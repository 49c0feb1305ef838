#!/usr/bin/env python3
"""Takes that a history records do not fill the disk (docs/history.md, Space; promise 6). Needs root.

Each subscriber of a log gets all its items, and the history stores them again for each. So takes alone make it grow.
Another connector must go on, and space must return once the history is trimmed.
--way limit: the connector has --max-bytes, past which takes go on until the disk is as full."""

import base64
import os
import shutil

from harness.cluster import QUEUE, Cluster, Verdict, options, run, until
from harness.volumes import lone_server

ITEMS = 40
LIMIT_MIB = 45


def subscribe(c: Cluster, name: str) -> bool:
    """Whether it got every item."""
    for seq in range(1, ITEMS + 1):
        if not c.take("t/out", name, seq, done=seq - 1, timeoutMs=5000).ok:
            return False
    return c.call("done", {"port": "t/out", "client": name, "done": ITEMS}).ok


def case() -> Verdict:
    limited = options(way=("disk", "limit")).way == "limit"
    with lone_server(400) as (c, volume):
        limit = ["--max-bytes", f"{LIMIT_MIB}MiB"] * limited
        c.try_deploy("t", '(in, out) { log<"1d", 1000>(in, out) }', "--history", "1d", *limit).check()
        c.deploy("q", QUEUE)
        c.put("q/in", "writer", 1, "x").check()
        for seq in range(1, ITEMS + 1):
            c.put("t/in", "writer", seq, base64.b64encode(os.urandom(370_000)).decode(), done=seq - 1).check()
        served = next((index for index in range(25) if not subscribe(c, f"subscriber-{index}")), 25)
        least = shutil.disk_usage(volume).free >> 20
        neighbour = c.take("q/out", "reader", 1, timeoutMs=10_000)
        history = (c.call("inspect", {"connector": "t"}).body.get("historyBytes") or 0) >> 20
        c.cli("history", "t", "--trim", "0s")
        returns = until(lambda: shutil.disk_usage(volume).free >> 20 > 200, 60)
    right = neighbour.ok and least > 0 and returns and (history > 2 * LIMIT_MIB + 16 or not limited)
    return right, (
        f"after {served} subscribers the history had {history} MiB and {least} MiB were free, "
        f"the neighbour's take got {neighbour}, and space {'returned' if returns else 'did not return'} after a trim"
    )


if __name__ == "__main__":
    run(case)
