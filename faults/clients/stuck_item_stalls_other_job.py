#!/usr/bin/env python3
"""A retry that a `lossy` has dropped is given again, once in each lease (docs/language.md, "Confirmed retries"). An
item that cannot flow costs the others nothing (docs/semantics.md), and no job holds up one of another key.

Jobs pass a keyed buffer and a `lossy` on their way to the workers. Job X stays in that buffer. No worker waits when
job Y comes, so the `lossy` drops its first attempt and its retry. A worker then takes, and must get Y.
--way bag: a bag before a pool, in which nothing fits X. --way join: a join, in which X has no partner.
With --control there is no job X.
"""

import time

from harness.cluster import Cluster, Verdict, options, require, run, say

JOBS = 'jobs<"value.id", "1s", 5, 100>(in, given, result, out, failed)'
BODIES = {
    "bag": f"""(in, work, result, out, failed, add, remove) {{ {JOBS}
        bag<100>(given, ask) pool<"value.id", "b.kind == a.job.kind", 1000>(add, remove, ask, got)
        binop<"a">(ask, got, go) lossy(go, work) }}""",
    "join": f"""(in, work, result, out, failed, add, late) {{ {JOBS}
        sync(given, j[1]) transformer<"{{'job': value}}">(add, j[2])
        join<"value.job.kind", "1h", 1000>(j[1..2], both, late)
        transformer<"value.items[0]">(both, go) lossy(go, work) }}""",
}


def case() -> Verdict:
    chosen = options(way=tuple(BODIES), control=False, seconds=20)
    with Cluster(3, "256m") as c:
        c.deploy("c", BODIES[chosen.way], parts="import reo.binop;")
        trucks = 0

        def add_trucks(count: int) -> None:
            nonlocal trucks
            for trucks in range(trucks + 1, trucks + count + 1):
                c.put("c/add", "yard", trucks, {"id": trucks, "kind": "light"}).check()

        if not chosen.control:
            c.put("c/in", "shop-x", 1, {"id": "X", "kind": "heavy"}).check()
        first = {"port": "c/work", "client": "worker", "seq": 1, "confirm": True, "stay": True, "timeoutMs": 100}
        c.call("take", first)  # The port is now known to confirm.
        add_trucks(20 if chosen.way == "bag" else 2)
        c.put("c/in", "shop-y", 1, {"id": "Y", "kind": "light"}).check()
        # The lossy drops Y's first attempt and, a lease later, its retry: no worker waits yet.
        time.sleep(3.5)
        add_trucks(20)
        taken = c.take("c/work", "worker", 2, confirm=True, timeoutMs=1000 * chosen.seconds)
        if not taken.ok:
            say(c.cli("inspect", "c", "--key", "Y").text, c.cli("why", "c/work").text, sep="\n")
            say("status --check exits with", c.cli("status", "--check").code)
            require(not c.take("c/failed", "audit", 1, timeoutMs=500).ok, "a job has failed")
    return taken.ok and taken.value["job"]["id"] == "Y", f"the worker waits up to {chosen.seconds} s, and gets {taken}"


if __name__ == "__main__":
    run(case)
