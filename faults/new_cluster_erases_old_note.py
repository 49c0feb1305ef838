#!/usr/bin/env python3
"""C12, docs/cli.md: a `take` that could not save `done` says "The next run on this machine skips the lines that were
written". That holds if the outage was its servers' upgrade from 0.2.0, and the same command has meanwhile run against
another cluster, which is new and names itself.

RELEASE, in the environment, is the folder of a built 0.2.0. With `--control` the other cluster is left out."""

import os
from pathlib import Path

import cluster
from cluster import QUEUE, Cluster, Verdict, options, require, run, say


def case() -> Verdict:
    args = options(control=False)
    new = cluster.TIDELOCK
    os.environ["TIDELOCK_NO_BUILD"] = "1"
    cluster.TIDELOCK = Path(os.environ["RELEASE"], "bin/tidelock")
    with Cluster(1) as c:
        os.environ["XDG_STATE_HOME"] = str(c.root / "state")
        c.deploy("q", QUEUE)
        cluster.TIDELOCK = new
        c.cli("put", "q/in", feed="".join(f'[{number},"{"x" * 30_000}"]\n' for number in range(39))).check()
        take = c.start("take", "q/out", "--client", "billing", "--count", 39, "--timeout", "30s")
        assert take.stdout and take.stderr
        written = [take.stdout.readline() for _ in range(28)]
        c.stop(0)
        written += take.stdout.readlines()
        say(f"take wrote {len(written)} lines, exits with {take.wait()} and says:", said := take.stderr.read())
        require("skips the lines" in said, "done was saved")
        if not args.control:
            cluster.PORT = str(int(cluster.PORT) and int(cluster.PORT) + 10)
            with Cluster(1) as staging:
                staging.deploy("q", QUEUE)
                staging.put("q/in", "w", 1, "trial").check()
                staging.cli("take", "q/out", "--client", "billing").check()
        c.up().check()
        again = c.cli("take", "q/out", "--client", "billing", "--follow", "--timeout", "2s").check().out
    repeated = set(written) & set(again.splitlines(keepends=True))
    return not repeated, f"{len(repeated)} lines were written twice"


if __name__ == "__main__":
    run(case)
