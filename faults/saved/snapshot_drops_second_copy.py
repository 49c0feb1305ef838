#!/usr/bin/env python3
"""Acknowledged items survive any crashes and cuts together with the loss of one disk.

The far server s3 is cut off while a backlog grows, and then s2 crashes. s3 returns and the writer goes on. s2 restarts
with its disk intact, and while it catches up s1 loses its disk. Only that one disk is ever lost, so every
acknowledged item must come.

With `--way before` s1 loses its disk just before s2 restarts, and not just after. `--control` first lets s3 fetch
all its chunks, and `--keep-disk` only kills s1."""

import shutil
import time

from harness.cluster import Cluster, Verdict, finish, first_wrong, now, options, require, run, say, until
from harness.long_queue import ITEM_BYTES, LongQueue, chunks


def names(c: Cluster, server: int) -> set[str]:
    return {file.name for file in chunks(c, server)}


def snapshot(c: Cluster, server: int) -> int:
    """The record up to which that server's latest snapshot goes. Only the queue's shard logs enough for one."""
    found = c.servers[server].data.glob("groups/shard-*/data/snapshots/snapshot_*")
    return max((int(folder.name.partition("_")[2]) for folder in found), default=0)


def attempt(way: str, control: bool, keep_disk: bool, before: int, after: int) -> Verdict:
    with Cluster(heap="512m", faults=True) as c:
        c.down().check()
        c.up("--rtt", "a-b=20ms,a-c=100ms,b-c=100ms").check()
        queue = LongQueue(c)
        require(until(lambda: c.leader(queue.name) == 0, 60), "s1 does not lead")
        c.fail("cut", 2)
        writer = queue._start_writer(before + after)
        queue.put = (before + after) * 1_000_000 // ITEM_BYTES
        require(until(lambda: len(chunks(c, 0)) > before, 120, 0.05), "the backlog did not grow")
        c.stop(1, "kill")
        time.sleep(1)
        crashed_at, unwritten = snapshot(c, 0), names(c, 0) - names(c, 1)
        until(lambda: snapshot(c, 0) > crashed_at, 25)
        time.sleep(1)
        say(f"{len(unwritten & names(c, 0))} chunks are on s2 only as log")

        c.heal()
        finish(writer, 120).check()
        say(f"all {queue.put} puts are acknowledged; s3 has {len(names(c, 2))} of {len(names(c, 0))} chunks")
        if control:
            require(until(lambda: names(c, 0) <= names(c, 2), 180), "s3 did not catch up")
        if way == "after":
            own, starting = snapshot(c, 1), c.start_up()
            until(lambda: snapshot(c, 1) > own, 15, 0.002)
            starting.kill()
            c.stop(0, "kill")
            starting.wait()
            c.reload()
        else:
            c.stop(0, "kill")
        say(f"{len(unwritten & names(c, 0) - names(c, 1) - names(c, 2))} of those are files on s1 alone")
        if not keep_disk:
            shutil.rmtree(c.servers[0].data)
        c.start_up()
        # A hollow s3 must first get its chunks, and then send s2 the log that it missed, both over the far link.
        began = now()
        until(lambda: c.call("status", {}, 2).body.get("unavailable") == 0, 120, 1)
        say(f"waited {now() - began:.0f} s for the shard")
        whole = queue.drain()
        if not whole:
            say(c.cli("status").text)
        return whole, queue.figure()


def case() -> Verdict:
    args = options(way=("after", "before"), control=False, keep_disk=False, before=500, after=300, attempts=2)
    attempts = 1 if args.control or args.keep_disk else args.attempts
    return first_wrong(lambda: attempt(args.way, args.control, args.keep_disk, args.before, args.after), attempts)


if __name__ == "__main__":
    run(case)
