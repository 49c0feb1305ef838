#!/usr/bin/env python3
"""`undeploy --force` says how many items it dropped, or that it does not know, also if the catalog's leader dies.

A queue holds five items. The catalog's leader is killed once it has recorded that they are to be dropped, which its
log shows. The command goes through another server. `--control` kills nobody.
"""

import json
from contextlib import suppress
from pathlib import Path
from time import sleep

from harness.cluster import Verdict, options, require, run, say, until
from harness.sites import Sites

ITEMS = 5


def has_recorded(data: Path) -> bool:
    for path in (data / "groups/shard-0").rglob("*"):
        with suppress(OSError), open(path, "rb") as log:
            if b"DISCARDING" in log.read(1 << 18):
                return True
    return False


def case() -> Verdict:
    args = options(control=False)
    with Sites("--rtt", "a-b=60ms,a-c=60ms,b-c=60ms", heap="256m") as cluster:
        leader = cluster.index(cluster.call("status", {}).check().body["catalog"]["leader"])
        other = cluster.others(leader)[0]
        queue = cluster.queue_on(other)
        for seq in range(1, ITEMS + 1):
            cluster.put(f"{queue}/in", "writer", seq, seq).check()
        command = cluster.start("undeploy", queue, "--force", "--json", "--cluster", cluster.servers[other].address)
        require(until(lambda: has_recorded(cluster.servers[other].data), 30, 0.005), "the undeploy did not begin")
        sleep(0.1)
        if not args.control:
            cluster.stop(leader, "kill")
        out, err = command.communicate(timeout=60)
        say(f"exit {command.returncode}: {out.strip()} {err.strip()}")
        require(cluster.call("status", {}, other).check().body["connectors"] == [], "it is still deployed")
    dropped = json.loads(out).get("dropped")
    return dropped in (ITEMS, None), f"{ITEMS} items were dropped, and the command said {dropped}"


run(case)
