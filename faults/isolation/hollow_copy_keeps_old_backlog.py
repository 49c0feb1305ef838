#!/usr/bin/env python3
"""A copy that returns drops the chunks that were taken while it was away, so a backlog that fits its disk can be
taken. Needs root.

One of three servers is down while a backlog is taken and a larger one is put. Each fits its volume, but both
together do not. It returns, and a second server dies while it fetches. Every item can then be taken.
With --pause the second server only stands still for 2 s; the copy must then catch up, and a put complete.
With --control the second server fails only after the fetch."""

import os
import shutil
import signal
import time

from harness.backlogs import QUEUE, item
from harness.cluster import Cluster, Verdict, now, options, require, require_in_time, run, say, until
from harness.volumes import own_volume

MB = 1_000_000
OLD = 600
SHORT_BELOW = 1280 << 20  # With less than this free, a server of three copies tidies up before it fetches.


def put(c: Cluster, numbers: range, via: int) -> None:
    for seq in numbers:
        require(until(lambda: c.put("q/in", "w", seq, item(seq, MB), via, done=seq - 1).ok, 60), "a put failed")


def take(c: Cluster, numbers: range, via: int) -> int:
    """How many came, in order, before a wait of a minute."""
    for count, seq in enumerate(numbers):
        end = now() + 60
        while not (answer := c.call("take", {"port": "q/out", "client": "r", "seq": seq, "done": seq - 1}, via)).ok:
            if now() > end:
                return count
            time.sleep(0.2)
        require(answer.value == item(seq, MB), f"take {seq} has another item")
    return len(numbers)


def case() -> Verdict:
    chosen = options(control=False, pause=False)
    with Cluster(3, "1g") as c:
        c.deploy("q", QUEUE, c.site_of(0))
        with own_volume(c, 2, 2500) as volume:
            put(c, range(1, OLD + 1), 0)
            c.await_health()
            c.stop(2, "kill")
            require((free := shutil.disk_usage(volume).free) > SHORT_BELOW, f"only {free} bytes are free")
            require(take(c, range(1, OLD + 1), 0) == OLD, "the first backlog did not come")
            room = (free + shutil.disk_usage(volume).used) // MB
            new = range(OLD + 1, room + 1)  # As large as the volume, less the first backlog.
            put(c, new, 0)
            say(f"{len(new)} MB are held; s3 has room for {room} MB, and has {OLD} MB that were taken")
            starting = c.start_up()
            require(until(lambda: shutil.disk_usage(volume).free < free - 20 * MB, 60, 0.05), "s3 fetches nothing")
            starting.kill()  # It would start the second server again.
            c.reload()
            require(c.alive(2), "s3 does not run")
            if chosen.control:
                c.await_health()
            c.fail("pause" if chosen.pause else "kill", 1)
            if not chosen.control:
                require_in_time(until(lambda: c.metric("shard_hollow", 2), 5), "s3 did not become hollow")
            if chosen.pause:
                time.sleep(2)
                os.kill(c.servers[1].pid, signal.SIGCONT)
                healthy = until(c.healthy, 60)
                outcome = c.put("q/in", "late", 1, item(0, MB), timeoutMs=10_000).outcome
                say(c.cli("status").text, shutil.disk_usage(volume), sep="\n")
                return healthy and outcome == "completed", f"caught up within 60 s: {healthy}; a put is {outcome}"
            taken = take(c, new, 0)
            require(c.dead() == 1, "another number of servers is dead")
            say(c.cli("status").text, c.cli("why", "q/out").text, shutil.disk_usage(volume), sep="\n")
            return taken == len(new), f"{taken} of {len(new)} items could be taken with one server dead"


if __name__ == "__main__":
    run(case)
