#!/usr/bin/env python3
"""A timed take is refused only if every partition was empty. With one down, it is unknown, and names that one.

A queue in four partitions has one item. Two servers of that item's partition are killed. `take --timeout 2s` must then
exit with 3, and `take --follow --timeout 2s` must not exit with 0. With --control no server is killed."""

import json
import time

from harness.cluster import QUEUE, Cluster, Verdict, options, run, say
from harness.partitions import PARTITIONS, key_of, pick_victims


def case() -> Verdict:
    control = options(control=False).control
    with Cluster(6, heap="400m") as c:
        c.try_deploy("q", QUEUE, "--partitions", PARTITIONS, "--key", "id").check()
        victims, down, up = pick_victims(c)
        c.cli("put", "q/in", json.dumps({"id": key_of(down)})).check()
        for victim in () if control else victims:
            c.stop(c.index(victim), "kill")
        time.sleep(3)
        one = c.cli("take", "q/out", "--timeout", "2s", "--json")
        say("take:", one.code, one.text)
        c.cli("put", "q/in", feed=(json.dumps({"id": key_of(up)}) + "\n") * 20).check()
        follow = c.cli("take", "q/out", "--follow", "--timeout", "2s")
        say("take --follow:", follow.code, len(follow.out.splitlines()), "lines;", follow.err.strip())
    right = one.code == 0 and follow.code == 0 if control else one.code == 3 and follow.code != 0
    return right, f"take exited with {one.code}: {one.out.strip()}; take --follow with {follow.code}"


if __name__ == "__main__":
    run(case)
