#!/usr/bin/env python3
"""Four of five copies that were rolled back stop once the fifth returns (operations.md, "Rollbacks that go unnoticed").

A queue gets a second item after a snapshot of the running servers. All are killed, and all disks but one go back block
by block. Those servers start, and take a third item. When the last one returns, the shard must answer 503 until
`recover`, even if that server goes again and the others restart. `recover --from` it must bring back the second item.
With `--replaced` its copy has been made again on a sixth server by then. It must be reported, and stop the shard.
With `--control` no disk is rolled back, and nothing may stop.
"""

import signal
import time

from harness.backups import SEEDS, BackedUp
from harness.cluster import QUEUE, Json, Verdict, options, require, run, until


def shard_of_queue(c: BackedUp, via: int) -> Json:
    status = c.status(via)
    ids = [fragment["shard"] for connector in status.get("connectors", []) for fragment in connector["fragments"]]
    return next((shard for shard in status.get("shards", []) if shard["id"] in ids), {})


def is_stopped(c: BackedUp, via: int) -> bool:
    shard = shard_of_queue(c, via)
    return not shard.get("leader") and "`recover`" in (shard.get("waitingFor") or "")


def case() -> Verdict:
    args = options(replaced=False, control=False)
    size = 6 if args.replaced else 5
    with BackedUp(heap="256m") as c:

        def launch(servers: list[int]) -> None:
            patience = "8s" if args.replaced else "1h"
            for server in servers:
                more = ["--machine", f"m{server}", "--copies", 5, "--expect", size, "--replace-after", patience]
                c.launch(server, SEEDS, *more)

        everyone = list(range(size))
        launch(everyone)
        require(c.becomes_healthy(size), c.waits())
        c.deploy("q", QUEUE, c.site_of(0))
        c.put("q/in", "writer", 1, "earlier").check()
        shard = shard_of_queue(c, 0)
        name = max(shard["copies"])
        good = c.index(name)
        others = c.others(good)
        part = f"groups/shard-{shard['id']}"
        c.back_up("before")
        c.put("q/in", "writer", 2, "lost").check()
        time.sleep(3)  # A copy saves what it knows to be committed twice a second.
        c.stop_all(signal.SIGKILL)
        for server in [] if args.control else others:
            c.roll_back("before", server, part)

        launch(others)
        c.insist(0, "put", "q/in", value="meanwhile")
        if args.replaced:
            require(until(lambda: name not in shard_of_queue(c, 0).get("copies", [name]), 90), "it was not replaced")
        launch([good])
        if args.control:
            require(c.becomes_healthy(size), c.waits())
            items = c.drain("q/out", patience=5)[0]
            return items == ["earlier", "lost", "meanwhile"] and c.healthy(), f"the queue gives {items}"
        if not until(lambda: is_stopped(c, 0), 45):
            return False, f"it goes on, and the queue gives {c.drain('q/out', patience=5)[0]}"

        c.stop_all(signal.SIGKILL)
        launch(others)
        require(until(lambda: shard_of_queue(c, 0), 60), "no status")
        time.sleep(5)
        answer = c.take("q/out", "reader", 1, timeoutMs=3000)
        if answer.status != 503:
            return False, f"without {name}, the stopped shard answers {answer}"

        launch([good])
        require(until(lambda: is_stopped(c, 0) and all(s["up"] for s in c.status()["servers"]), 60), c.waits())
        kept = min(shard["copies"]) if args.replaced else name
        c.cli("recover", "--shard", shard["id"], "--from", kept, "--yes").check()
        require(c.becomes_healthy(size), c.waits())
        items = c.drain("q/out", patience=5)[0]
        reported = until(lambda: any("q" in copy["connectors"] for copy in c.status().get("setAside", [])), 30)
    expected = ["earlier", "meanwhile" if args.replaced else "lost"]
    return items == expected and reported, f"after `recover` the queue gives {items}; the rest is reported: {reported}"


run(case)
