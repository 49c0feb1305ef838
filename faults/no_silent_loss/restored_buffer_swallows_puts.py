#!/usr/bin/env python3
"""A buffer's ends are on two shards. Every copy of one shard is lost, and put back from a backup. That costs what the
shard did since. But a put that comes after the restore is delivered or refused, and gets no place that is taken.

With `--way loss`, items pass after the backup. With `--way overfill --end out`, the buffer is full at the backup, and
is then emptied. `--end` is the end whose shard is lost. Writers put as soon as the servers are back. `--control` only
restarts the servers."""

import time
from functools import partial

from harness.backups import SEEDS, BackedUp
from harness.cluster import Json, Verdict, background, options, require, run, say, until
from harness.sites import Client, pins

PLACES = 3


def put_once(c: BackedUp, via: int) -> bool:
    """Repeats a new client's first put until it has an outcome. Its item is the client's name."""
    body: Json = {"port": "q/in", "client": f"w{via}", "seq": 1, "value": f"w{via}", "timeoutMs": 3000}
    require(until(lambda: c.call("put", body, via).outcome in ("completed", "refused"), 40, 0.01), "no outcome")
    return c.call("put", body, via).ok


def case() -> Verdict:
    args = options(control=False, end=("in", "out"), way=("loss", "overfill"))
    with BackedUp(heap="256m") as c:
        c.launch_all(SEEDS)
        require(c.becomes_healthy(3), c.waits())
        c.deploy("q", f"(in, out) {{ fifo<{PLACES}>(in, out) }}", pins(a="in", b="out"))
        folder = f"groups/shard-{c.fragment('q', args.end)['shard']}"
        writer, reader = Client(c, "q/in", "early", 0), Client(c, "q/out", "early", 0)
        for item in range(PLACES):
            writer.put(item, 10).check()
            if args.way == "loss":
                reader.take(10).check()
        time.sleep(1)
        c.back_up("backup")
        for item in range(PLACES, 2 * PLACES):
            if args.way == "loss":
                writer.put(item, 10).check()
            reader.take(10).check()
        time.sleep(1)
        c.stop_all()
        for server in [] if args.control else SEEDS:
            c.put_back("backup", server, folder)

        c.launch_all(SEEDS)
        puts = [background(partial(put_once, c, via)) for via in SEEDS]
        acknowledged = [f"w{via}" for via in SEEDS if puts[via].result()]
        items = c.drain("q/out", patience=10)[0]
        say("acknowledged:", acknowledged, "taken afterwards:", items, "status:", c.waits())
        lost = [item for item in acknowledged if item not in items]
        if lost:
            say("undeploy --force:", c.cli("undeploy", "q", "--force").out.strip())
    figure = f"{len(lost)} of {len(acknowledged)} new acknowledged puts lost; {len(items)} items in {PLACES} places"
    return not lost and len(items) <= PLACES, figure


if __name__ == "__main__":
    run(case)
