#!/usr/bin/env python3
"""Ending a change that a restored catalog has stranded says what it drops, and keeps the outcomes (operations.md).

Two queues of one connector are moved from site a to b and c by a change. One is empty and starts at once, and takes a
put. The other has 60 large items. All servers crash, and the catalog alone is put back, which should cost "no items".
If the change cannot go on, `undeploy --force` must count the items that it drops, and after a new deploy the put must
still have its outcome. `--control` leaves the catalog as it was.
"""

import signal

from harness.backups import CATALOG, SEEDS, BackedUp
from harness.cluster import Verdict, background, options, require, run, say, until

OPTIONS = options(control=False)
BODY = "(in, out, p, r) { fifo<1000>(in, out) fifo<1000>(p, r) }"
RULES = "[{nodes: in, site: b}, {nodes: out, site: b}, {nodes: p, site: c}, {nodes: r, site: c}]"
ITEMS = 60


def case() -> Verdict:
    with BackedUp(heap="1g") as cluster:
        cluster.launch_all(SEEDS)
        require(cluster.becomes_healthy(3), cluster.waits())
        cluster.deploy("q", BODY, cluster.site_of(0))
        cluster.back_up("backup")
        for seq in range(1, ITEMS + 1):
            cluster.put("q/in", "w", seq, [seq, "x" * 500_000], done=seq - 1).check()
        background(lambda: cluster.try_deploy("q", BODY, "--yes", rules=RULES))
        require(until(lambda: any("REPLACING" in cluster.viewed(s) for s in SEEDS), 20, 0.002), "missed the moment")
        first = cluster.put("q/p", "v", 1, "small", via=2).check()
        cluster.stop_all(signal.SIGKILL)
        cluster.kill_commands()
        if not OPTIONS.control:
            cluster.lose(CATALOG)
            cluster.put_back("backup", 0, CATALOG)
        cluster.launch_all(SEEDS)
        if until(lambda: cluster.states() == ["running"], 20):
            got = [item[0] for item in cluster.drain("q/out", patience=3)[0]]
            return got == list(range(1, ITEMS + 1)), f"the change ended, and {len(got)} of {ITEMS} items can be taken"
        say("q is", cluster.states(), "and status waits for", cluster.waits())
        dropped = cluster.call("undeploy", {"name": "q", "force": True}).check().body["dropped"]
        cluster.deploy("q", BODY, RULES)
        left = len(cluster.drain("q/out", patience=3)[0])
        again = cluster.put("q/p", "v", 1, "small")
        say("the put was", first, "and its repeat is", again)
        right = dropped + left >= ITEMS and again.body == first.body
        return right, f"of {ITEMS} items, {left} are left and {dropped} reported as dropped; repeat: {again}"


run(case)
