#!/usr/bin/env python3
"""A shard whose three copies are intact keeps its items, also if an earlier catalog has given its id to another.

A cluster of three grows to six, and a queue with three items runs on the new servers alone. While those are down, the
catalog from before is put back on the others, and a seventh server joins and gets a shard. The three return, and
the operator runs `recover --all`. The items must be there.
With `--blocks` the catalog is rolled back block by block, which nobody notices.
With `--used` a second queue has been given an item on the new shard. With `--control` no seventh server joins.
"""

from harness.backups import LATER, SEEDS, BackedUp
from harness.cluster import QUEUE, Verdict, options, require, run, say, until


def case() -> Verdict:
    args = options(blocks=False, used=False, control=False)
    with BackedUp(heap="256m") as c:

        def launch(server: int) -> None:
            if server == LATER[-1]:
                c.back_up("earlier")
            c.launch_apart([server])

        def shards() -> dict[int, list[str]]:
            return {row["id"]: row["copies"] for row in c.status().get("shards", []) if row.get("leader")}

        def fill(queue: str, server: str, *items: int) -> None:
            c.deploy(queue, QUEUE, '[{nodes: "*", site: g}]' if server == "s7" else "")
            c.call("move", {"connector": queue, "to": server}).check()
            for item in items:
                c.put(f"{queue}/in", "writer", item, item).check()

        c.grow_to_six(launch)
        fill("q", "s4", 1, 2, 3)
        shard = c.fragment("q")["shard"]
        say("at first:", shards())
        c.stop_all()

        c.put_back_catalog("earlier", SEEDS)
        for server in SEEDS if args.blocks else ():
            c.reseal(server)
        c.launch_apart(SEEDS)
        require(until(lambda: c.recover_stopped() or c.status().get("catalog", {}).get("leader"), 40), c.waits())
        if not args.control:
            c.launch(6, SEEDS, "--machine", "m6", site="g")
            require(until(lambda: any(copies[0] == "s7" for copies in shards().values()), 40), c.waits())
        if args.used:
            fill("r", "s7", 1)
        say("with the earlier catalog:", shards())

        c.launch_apart(LATER)
        require(until(lambda: len(c.status().get("servers", [])) == c.size, 40), c.waits())
        if not c.becomes_healthy(c.size, 15):
            say(c.waits(), c.call("recover", {"all": True, "confirm": True}))
        say(f"shard {shard} is on", shards().get(shard), c.waits())
        got = [item for queue in ("qr" if args.used else "q") for item in c.drain(f"{queue}/out", patience=8)[0]]
    return got == [1, 2, 3] + [1] * args.used, f"{len(got)} of {3 + args.used} acknowledged items are left"


run(case)
