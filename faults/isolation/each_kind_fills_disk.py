#!/usr/bin/env python3
"""Whichever kind of state fills a disk, neighbours go on, the server restarts, and the room can be freed. Needs root.

One server has a heap of 4 GiB and a volume of --disk MB. A connector of the kind --way gets items until it is held
back. Another queue then passes 150 MB. After a restart, a purge or `undeploy --force` must give most of the disk back.
`--release` is the folder of release 0.6.0, built. That fills the disk, which then gets 50 MB more for this release."""

import base64
import json
import random
import shutil
from pathlib import Path

from harness import cluster
from harness.cluster import QUEUE, Verdict, options, require, run, say, until
from harness.servers_by_hand import ByHand
from harness.upgrading import EarlierRelease
from harness.volumes import lone_server

WIDE = 400
BODIES = {
    "bag": "(in, out) { bag<1000000>(in, out) }",
    "pool": '(in, remove, ask, out) { pool<"value.id", "true", 1000000>(in, remove, ask, out) }',
    "join": '(in, other, out, late) { join<"value.id + value.pad", "1d", 1000000>(in, other, out, late) }',
    "jobs": '(in, work, result, out) { jobs<"value.id", "1h", 3, 1000000>(in, work, result, out, out) }',
    "mailbox": '(in, out, unclaimed) { mailbox<"value.id", "1d", 1000>(in, out, unclaimed) }',
    "cells": f"(in[1..{WIDE}], out[1..{WIDE}]) {{ for i = 1..{WIDE} variable(in[i], out[i]) }}",
    "heads": f"(in[1..{WIDE}], out[1..{WIDE}]) {{ for i = 1..{WIDE} fifo<9>(in[i], out[i]) }}",
}


def text(seed: int, size: int) -> str:
    return base64.b64encode(random.Random(seed).randbytes(size * 3 // 4)).decode()


def fill(c: ByHand, way: str) -> int:
    """Returns the megabytes that were accepted."""
    wide = way in ("cells", "heads")
    size, count = (1_900_000, WIDE) if wide else (200_000, 10_000)
    for n in range(count):
        port, seq = (f"store/in[{n + 1}]", 1) if wide else ("store/in", n + 1)
        if not c.put(port, "w", seq, {"id": f"k{n}", "pad": text(n, size)}, done=seq - 1, timeoutMs=8000).ok:
            return n * size // 1_000_000
    return count * size // 1_000_000


def churn(c: ByHand, client: str, items: int) -> bool:
    def passes(seq: int) -> bool:
        put = until(lambda: c.put("busy/in", client, seq, text(-seq, 500_000), done=seq - 1, timeoutMs=5000).ok, 20)
        return put and until(lambda: c.take("busy/out", client, seq, done=seq - 1, timeoutMs=5000).ok, 20)

    return all(passes(seq) for seq in range(1, items + 1))


def empty(c: ByHand, way: str) -> bool:
    if way in ("cells", "heads"):
        commands = [["undeploy", "store", "--force"]]
    else:
        buffers = json.loads(c.cli("inspect", "store", "--json").check().out)["buffers"]
        commands = [["purge", "store", buffer["name"], "--yes"] for buffer in buffers]
    results = [c.cli(*command) for command in commands]
    say(*(result.last_line for result in results))
    return all(result.code == 0 for result in results)


def case() -> Verdict:
    args = options(way=tuple(BODIES), disk=700, release="")
    this = cluster.TIDELOCK
    if args.release:
        EarlierRelease(args.release)
    with lone_server(args.disk, heap="4g") as (c, volume):

        def free() -> int:
            return shutil.disk_usage(volume).free >> 20

        (ballast := Path(volume, "ballast")).write_bytes(bytes(50 << 20 if args.release else 0))
        c.deploy("busy", QUEUE)
        c.deploy("store", BODIES[args.way], parts="import reo.variable;")
        say(f"it took {fill(c, args.way)} MB, and {free()} MiB are free")
        passed = churn(c, "before", 300)
        say(f"the neighbour {'went on' if passed else 'stopped'}, and {free()} MiB are free")
        require(not (args.release and passed), "the earlier release did not fill the disk")
        c.stop(0, "kill")
        ballast.unlink()
        cluster.TIDELOCK = this
        c.launch(0, [])
        started = until(lambda: c.take("busy/out", "probe", 1, timeoutMs=0).status in (200, 409), 60)
        emptied = started and empty(c, args.way)
        returns = emptied and until(lambda: free() > args.disk * 3 // 4, 90)
        right = (passed or bool(args.release)) and returns and churn(c, "after", 10)
        return right, f"it restarted: {started}; it was emptied: {emptied}; {free()} MiB are free"


if __name__ == "__main__":
    run(case)
