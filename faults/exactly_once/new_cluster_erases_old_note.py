#!/usr/bin/env python3
"""docs/cli.md: a `take` that could not save `done` says "The next run on this machine skips the lines that were
written". That holds if the outage was its servers' upgrade from 0.2.0, and the same command has meanwhile run against
another cluster, which is new and names itself.

RELEASE, in the environment, is the folder of a built 0.2.0. With `--control` the other cluster is left out."""

from harness import cluster
from harness.cluster import QUEUE, Cluster, Verdict, options, run
from harness.stopped_takes import take_through_upgrade


def take_at_staging() -> None:
    cluster.PORT = str(int(cluster.PORT) and int(cluster.PORT) + 10)
    with Cluster(1) as staging:
        staging.deploy("q", QUEUE)
        staging.put("q/in", "w", 1, "trial").check()
        staging.cli("take", "q/out", "--client", "billing").check()


def case() -> Verdict:
    if options(control=False).control:
        return take_through_upgrade(upgraded=False)
    return take_through_upgrade(upgraded=False, meanwhile=take_at_staging)


if __name__ == "__main__":
    run(case)
