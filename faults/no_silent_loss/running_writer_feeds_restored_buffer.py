#!/usr/bin/env python3
"""A buffer's ends are on two shards with no server in common. Every copy of the reading end's shard is put back from a
backup, while the writing end's runs on. That costs what the shard did since. But a put that comes after
`recover` is delivered or refused. `--control` only restarts the reading end's servers.

With `--way older` the backup is from before the deploy. With `--way recover` the shard is started empty instead.
With `--way blocks` the files do not look like copies, so that only the neighbour can stop the shard."""

import time

from harness.backups import BackedUp
from harness.cluster import QUEUE, Verdict, options, require, run, say, until
from harness.sites import Client, pins

PUTS = 50


def case() -> Verdict:
    args = options(control=False, way=("backup", "blocks", "older", "recover"))
    with BackedUp(heap="256m") as c:
        c.grow_to_six(c.launch_at_own_site)
        c.back_up("older")
        c.deploy("q", QUEUE, pins(a="in", d="out"))
        writing, reading = c.fragment("q", "in"), c.fragment("q", "out")
        holders = [c.index(server) for server in reading["copies"]]
        require(len(set(holders) & set(map(c.index, writing["copies"]))) <= 1 and 0 not in holders, (writing, reading))
        writer, reader = Client(c, "q/in", "writer", 0), Client(c, "q/out", "early", 0)
        c.back_up("backup")
        for item in range(3):
            writer.put(item, 10).check()
            reader.take(10).check()
        time.sleep(1)
        for server in holders:
            c.stop(server)
        if args.way == "recover" and not args.control:
            time.sleep(3)
            c.cli("recover", "--shard", reading["shard"], "--from", "s2", "--yes").check()
        else:
            for server in holders:
                if not args.control:
                    c.put_back(args.way.replace("blocks", "backup"), server, f"groups/shard-{reading['shard']}")
                if args.way == "blocks":
                    c.reseal(server)
                c.launch_at_own_site(server)
            require(args.control or until(c.recover_stopped, 60), c.waits())
        whole = args.control or args.way in ("backup", "blocks")
        require(until(lambda: c.healthy() if whole else " q" in "".join(c.waits()), 60), c.waits())
        time.sleep(3)
        say("status:", c.waits())

        acknowledged = [item for item in range(100, 100 + PUTS) if writer.put(item, 0.2).ok]
        items = c.drain("q/out", patience=10)[0]
        lost = [item for item in acknowledged if item not in items]
        if lost:
            say("undeploy --force:", c.cli("undeploy", "q", "--force").out.strip())
    figure = f"{len(lost)} of {len(acknowledged)} new acknowledged puts were never delivered"
    return not lost and bool(acknowledged) == whole, figure


if __name__ == "__main__":
    run(case)
