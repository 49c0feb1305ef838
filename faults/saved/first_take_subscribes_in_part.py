#!/usr/bin/env python3
"""A name becomes a subscriber at its first take, and then gets every item.

The first take is the command `take q/out --client billing`, at a log in four partitions, each of which has an item.
Each then gets another. After the log's time, the name must still get the seven that it has not had."""

import json
import time

from harness.cluster import Cluster, Verdict, require, run

KEYS = "", -2.5, "naïve 😀", "a"  # One for each of four partitions.
SECONDS = 15


def case() -> Verdict:
    with Cluster(1) as c:

        def put_everywhere(seq: int) -> None:
            for index, key in enumerate(KEYS):
                c.put(f"q@{index}/in", "shop", seq, {"k": key}).check()

        c.try_deploy("q", f'(in, out) {{ log<"{SECONDS}s", 100>(in, out) }}', "--partitions", 4, "--key", "k").check()
        put_everywhere(1)
        first = c.cli("take", "q/out", "--client", "billing").check().out
        require(json.loads(first)["offset"] == 0, first)
        put_everywhere(2)
        time.sleep(SECONDS + 3)
        rest = c.cli("take", "q/out", "--client", "billing", "--follow", "--timeout", "2s").out.splitlines()
    return len(rest) == 7, f"the subscriber got {len(rest)} of its 7 other items"


if __name__ == "__main__":
    run(case)
