#!/usr/bin/env python3
"""The repeat of a settled put or take gets its outcome, also if an earlier release undeployed the connector.

An item passes a queue, which is undeployed. The server is upgraded, and both operations are repeated. With `--control`
the undeploy comes after the upgrade. `--old` names the earlier release's bin/tidelock.
"""

from pathlib import Path

from harness import cluster as library
from harness.cluster import QUEUE, Verdict, options, require, run
from harness.servers_by_hand import ByHand


def case() -> Verdict:
    args = options(old="", control=False)
    require(args.old, "give --old")
    new, library.TIDELOCK = library.TIDELOCK, Path(args.old).absolute()
    with ByHand(heap="512m") as c:
        c.launch(0, [])
        require(c.becomes_healthy(1), c.waits())
        c.deploy("q", QUEUE)
        c.put("q/in", "writer", 1, 7).check()
        c.take("q/out", "reader", 1).check()
        if not args.control:
            c.call("undeploy", {"name": "q"}).check()
        c.stop(0)
        library.TIDELOCK = new
        c.launch(0, [])
        require(c.becomes_healthy(1), c.waits())
        if args.control:
            c.call("undeploy", {"name": "q"}).check()
        put, take = c.put("q/in", "writer", 1, 7), c.take("q/out", "reader", 1)
    return put.ok and take.value == 7, f"the repeats got {put} and {take}"


if __name__ == "__main__":
    run(case)
