#!/usr/bin/env python3
"""After `restore` or `adopt`, an HTTP client's old generation is refused, and the one that `resume` gives works."""

from harness.backups import adopt_copies
from harness.cluster import QUEUE, Cluster, Verdict, options, run

NAME = {"port": "q/in", "client": "writer"}


def goes_on(c: Cluster, old_generation: str) -> Verdict:
    stale = c.put("q/in", "writer", 2, "stale", generation=old_generation)
    c.call("resume", NAME).check()
    fresh = c.put("q/in", "writer", 2, "second")
    items = c.drain("q/out")[0]
    right = stale.status == 412 and fresh.ok and items == ["first", "second"]
    return right, f"the old generation got {stale.status}, and the new one {fresh.status}; items: {items}"


def case() -> Verdict:
    way = options(way=("restore", "adopt")).way
    with Cluster() as old:
        old.deploy("q", QUEUE)
        generation = old.call("resume", NAME).check().body["generation"]
        old.put("q/in", "writer", 1, "first").check()
        if way == "adopt":
            adopt_copies(old)
            old.await_health()
            return goes_on(old, generation)
        old.cli("backup", old.root / "backup").check()
        old.kill_everything()
        with Cluster(1) as new:
            new.cli("restore", old.root / "backup").check()
            return goes_on(new, generation)


run(case)
