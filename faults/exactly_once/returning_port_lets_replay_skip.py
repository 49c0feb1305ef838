#!/usr/bin/env python3
"""A name that put before a new division cannot replay, also if its port was missing from the deploy that divided anew.

docs/routing.md: "for a name that put before it, in any partition, `nextSeq`, `startingAt` and `put --seq` with
stdin fail as REPARTITIONED".

An import gets 20 of its 40 lines into two partitions, and they are delivered. A deploy makes three partitions and
renames the port. The next one gives the port its old name back. The import is run again: it must be refused, or
deliver the other 20.
--control keeps the port's name throughout. With --old, that release begins the cluster, whose upgrade is not finished.
The division may then be refused."""

import json
from collections import Counter

from harness.cluster import Cluster, Verdict, options, require, run, say
from harness.upgrading import EarlierRelease

LINES = [json.dumps({"id": n}) + "\n" for n in range(40)]


def case() -> Verdict:
    chosen = options(control=False, old="")
    earlier = EarlierRelease(chosen.old) if chosen.old else None
    with Cluster(3, "384m") as c:
        if earlier:
            earlier.crash_and_upgrade(c)

        def deploy(port: str, count: int) -> None:
            body = f"({port}, out) {{ fifo<1000>({port}, out) }}"
            result = c.try_deploy("q", body, "--partitions", count, "--key", "id", "--yes")
            require(result.code == 0 or (earlier and "upgrade --finish" in result.text), result.text)

        def take() -> list[int]:
            lines = c.cli("take", "q/out", "--follow", "--timeout", "3s").out.splitlines()
            return [json.loads(line)["id"] for line in lines]

        deploy("in", 2)
        c.cli("put", "q/in", "--client", "import", "--seq", 1, feed="".join(LINES[:20])).check()
        require(len(got := take()) == 20, got)
        deploy("in" if chosen.control else "orders", 3)
        deploy("in", 3)
        result = c.cli("put", "q/in", "--client", "import", "--seq", 1, feed="".join(LINES))
        say(f"the second run exits with {result.code}:", result.text)
        counts = Counter(got + take())
    twice = sorted(n for n, count in counts.items() if count > 1)
    lost = [n for n in range(len(LINES)) if n not in counts and result.code == 0]
    return not twice and not lost, f"after exit code {result.code}, the lines {lost} are lost, and {twice} came twice"


if __name__ == "__main__":
    run(case)
