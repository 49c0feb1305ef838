#!/usr/bin/env python3
"""A name that put before a new division cannot replay, also if its port was missing from the deploy that divided anew.

docs/routing.md: "for a name that put before it, in any partition, `nextSeq`, `startingAt` and `put --seq` with
stdin fail as REPARTITIONED".

An import gets 20 of its 40 lines into two partitions, and they are delivered. A deploy makes three partitions and
renames the port. The next one gives the port its old name back. The import is run again: it must be refused, or
deliver the other 20.
--control keeps the port's name throughout."""

import json
from collections import Counter

from harness.cluster import Cluster, Verdict, options, require, run, say

LINES = [json.dumps({"id": n}) + "\n" for n in range(40)]


def case() -> Verdict:
    control = options(control=False).control
    with Cluster(3, "384m") as c:

        def deploy(port: str, count: int) -> None:
            body = f"({port}, out) {{ fifo<1000>({port}, out) }}"
            c.try_deploy("q", body, "--partitions", count, "--key", "id", "--yes").check()

        def take() -> list[int]:
            lines = c.cli("take", "q/out", "--follow", "--timeout", "3s").out.splitlines()
            return [json.loads(line)["id"] for line in lines]

        deploy("in", 2)
        c.cli("put", "q/in", "--client", "import", "--seq", 1, feed="".join(LINES[:20])).check()
        require(len(got := take()) == 20, got)
        deploy("in" if control else "orders", 3)
        deploy("in", 3)
        result = c.cli("put", "q/in", "--client", "import", "--seq", 1, feed="".join(LINES))
        say(f"the second run exits with {result.code}:", result.text)
        counts = Counter(got + take())
    twice = sorted(n for n, count in counts.items() if count > 1)
    lost = [n for n in range(len(LINES)) if n not in counts and result.code == 0]
    return not twice and not lost, f"after exit code {result.code}, the lines {lost} are lost, and {twice} came twice"


if __name__ == "__main__":
    run(case)
