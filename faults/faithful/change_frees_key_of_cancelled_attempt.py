#!/usr/bin/env python3
"""The next job of a key is given only once its cancelled attempt has been reported, or its lease has run out, also
across a change that is not refused.

A leased job is cancelled, and the change removes the cancel ends, or with --way lease and --way tries edits that.
The key's next job must wait. With --control nothing is changed.
"""

from harness.cluster import Cluster, Verdict, options, run

ENDS = "in, work, result, out, failed"
BODY = f'({ENDS}, cancel, cancelled) {{ cancellablejobs<"value.id", "5m", 3, 10>({ENDS}, cancel, cancelled) }}'
CHANGED = {
    "ends": f'({ENDS}) {{ jobs<"value.id", "5m", 3, 10>({ENDS}) }}',
    "lease": BODY.replace("5m", "6m"),
    "tries": BODY.replace(" 3,", " 4,"),
}


def case() -> Verdict:
    chosen = options(way=tuple(CHANGED), control=False)
    with Cluster(1, "400m") as c:
        c.deploy("q", BODY)
        c.put("q/in", "shop", 1, {"id": 1}).check()
        c.take("q/work", "worker", 1).check()
        c.put("q/cancel", "shop", 1, 1).check()
        c.cli("take", "q/cancelled").check()
        if not chosen.control and (change := c.try_deploy("q", CHANGED[chosen.way], "--yes")).code:
            return change.code == 1, change.text
        c.put("q/in", "shop", 2, {"id": 1, "second": True}).check()
        taken = c.take("q/work", "other", 1, timeoutMs=2000)
    return not taken.ok, f"while the cancelled attempt still has its lease, another worker gets {taken}"


if __name__ == "__main__":
    run(case)
