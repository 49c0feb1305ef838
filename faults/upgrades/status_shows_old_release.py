#!/usr/bin/env python3
"""`status` gives the release that a server runs, also while an upgrade waits for a server.

Three servers of an earlier release are stopped, and two start with this one. With `--control` all three do.
`--old` names the earlier release's bin/tidelock.
"""

import time
from pathlib import Path

from harness import cluster as library
from harness.backups import BackedUp
from harness.cluster import Verdict, options, require, run, until


def case() -> Verdict:
    args = options(old="", control=False)
    require(args.old, "give --old")
    new, library.TIDELOCK = library.TIDELOCK, Path(args.old).absolute()
    with BackedUp(heap="512m") as c:
        c.launch_all(range(3), "--expect", 3)
        require(c.becomes_healthy(3), c.waits())
        c.stop_all()
        library.TIDELOCK = new
        release = library.finish(library.spawn("--version")).check().out.split()[-1]
        started = 3 if args.control else 2
        c.launch_all(range(started), "--expect", 3)

        def shown() -> list[str]:
            return [server["version"] for server in c.status().get("servers", []) if server["up"]]

        require(until(lambda: len(shown()) == started, 60), "the servers did not start")
        time.sleep(10)
        versions = shown()
    return versions == [release] * started, f"{started} servers run {release}, and status says {versions}"


if __name__ == "__main__":
    run(case)
