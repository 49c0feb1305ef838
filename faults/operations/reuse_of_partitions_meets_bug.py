#!/usr/bin/env python3
"""After `undeploy --forget`, a deploy under that name works with `--reuse`, with or without partitions
(docs/operations.md).

A queue in two partitions gets an item, is forgotten, and is deployed again with `--reuse`. With --way plain it had
no partitions at first. With --control neither deploy has any.
"""

from harness.cluster import QUEUE, Cluster, Verdict, options, run


def case() -> Verdict:
    chosen = options(way=("divided", "plain"), control=False)
    divided = ["--partitions", "2"]
    with Cluster(1, "400m") as c:
        c.try_deploy("q", QUEUE, *divided * (chosen.way == "divided" and not chosen.control)).check()
        c.cli("put", "q/in", 1).check()
        c.cli("undeploy", "q", "--forget", "--force").check()
        again = c.try_deploy("q", QUEUE, "--reuse", *divided * (not chosen.control))
    return again.code == 0, f"the deploy with --reuse exits with {again.code}: {again.text}"


if __name__ == "__main__":
    run(case)
