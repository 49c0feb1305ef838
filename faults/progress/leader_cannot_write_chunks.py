#!/usr/bin/env python3
"""The leader's disk can make no new file, though its log can still be written. The other two copies are healthy, so a
writer must be able to go on filling a queue: "a part whose server fails runs again within 2 s if its other two copies
are healthy" (promise 5), and a copy whose disk keeps failing is replaced (docs/operations.md, When servers fail).

`--way folder` removes the leader's empty `chunks` folder, as a cleaner of empty folders does. `--way inodes` uses up
the inodes of its volume, and needs root and loop devices. `--control` does the same to a follower."""

import time
from contextlib import ExitStack, suppress

from harness import volumes
from harness.cluster import Cluster, Verdict, options, require, run, say, until
from harness.long_queue import LongQueue

MEGABYTES = 150


def case() -> Verdict:
    args = options(way=("folder", "inodes"), control=False, seconds=70)
    server = 1 if args.control else 0
    with Cluster(heap="256m") as c, ExitStack() as stack:
        if args.way == "inodes":
            stack.enter_context(volumes.own_volume(c, server, 2000))
        queue = LongQueue(c)
        require(until(lambda: c.leader(queue.name) == 0, 60), "the first server does not lead")
        data = c.servers[server].data
        if args.way == "folder":
            for folder in data.glob("groups/shard-*/data/chunks"):
                folder.rmdir()
        else:
            # A log that has been in use writes over its old files.
            c.churn(c.queue_on(0), 400)
            (data / "other").mkdir()
            with suppress(OSError):
                for number in range(1_000_000):
                    (data / "other" / str(number)).touch()
        writer = queue.overfill(MEGABYTES)
        until(lambda: writer.poll() is not None, args.seconds)
        time.sleep(2)
        held, check = queue.megabytes(), c.cli("status", "--check")
        say("\n".join([check.text, *queue.explanations()]))
        say(c.servers[server].log.read_text().splitlines()[-1])
        figure = f"{held:.0f} of {MEGABYTES} MB were put; {c.fragment(queue.name)['server']} leads"
        finished = writer.poll() == 0
    return finished, f"{figure}; status --check exits {check.code}"


if __name__ == "__main__":
    run(case)
