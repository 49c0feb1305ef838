#!/usr/bin/env python3
"""A name that has had an item from a log is a subscriber, and gets every later item.

Its first take comes while a partition is down. That one comes back, and is given an item. After the log's time, the
name must still get it, unless its first take gave nothing. With --control no server stops.
With --known the name has subscribed before the partition goes down, and so its take must give the item."""

import time
from itertools import combinations

from harness.cluster import Cluster, Verdict, options, require, run, until

KEYS = "", -2.5, "naïve 😀", "a"  # One for each of four partitions.
SECONDS = 12


def pick_victims(c: Cluster) -> tuple[set[str], int, int]:
    """Two servers that the catalog can spare, a partition that they take down, and one that they leave up."""
    catalog = set(c.call("status", {}).check().body["catalog"]["copies"])
    copies = [set(c.fragment(f"q@{index}")["copies"]) for index in range(len(KEYS))]
    for one, other in combinations(c.servers, 2):
        pair = {one.id, other.id}
        down = [pair <= holders for holders in copies]
        if not pair <= catalog and any(down) and not all(down):
            return pair, down.index(True), down.index(False)
    raise LookupError(f"no two servers take only some partitions down: {copies}")


def case() -> Verdict:
    args = options(control=False, known=False)
    control = args.control
    with Cluster(6, heap="512m") as c:

        def put(index: int, value: str) -> None:
            item = {"k": KEYS[index], "v": value}
            require(until(lambda: c.put(f"q@{index}/in", value, 1, item, via).ok, 40), f"q@{index} took no put")

        c.try_deploy("q", f'(in, out) {{ log<"{SECONDS}s", 100>(in, out) }}', "--partitions", 4, "--key", "k").check()
        victims, down, up = pick_victims(c)
        via = next(index for index, server in enumerate(c.servers) if server.id not in victims)
        if args.known:
            c.cli("take", "q/out", "--client", "billing", "--timeout", "2s")
        for victim in () if control else victims:
            c.stop(c.index(victim), "kill")
        put(up, "first")
        first = c.cli("take", "q/out", "--client", "billing", "--timeout", "10s")
        if "first" not in first.out:
            return first.code != 0 and not args.known, f"the first take gave nothing: {first.last_line}"
        if not control:
            c.up().check()
        put(down, "later")
        time.sleep(SECONDS + 3)
        rest = c.cli("take", "q/out", "--client", "billing", "--follow", "--timeout", "3s")
    got = "later" in rest.out
    return got, f"the subscriber {'got' if got else 'never got'} the later item of q@{down}"


if __name__ == "__main__":
    run(case)
