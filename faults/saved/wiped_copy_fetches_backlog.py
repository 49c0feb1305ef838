#!/usr/bin/env python3
"""Each server in turn loses its disk, is killed once while it fetches the backlog, and goes on from what it had. The
next is wiped as soon as /readyz says 200, by when the last must have every chunk. The backlog then drains whole.

With `--way replace`, each is removed from a cluster of six instead, and its disk is wiped when `remove` returns."""

import shutil

from harness.cluster import Cluster, Verdict, finish, now, options, require, run, say, until
from harness.long_queue import LongQueue, chunks


def names(c: Cluster, server: int) -> set[str]:
    return {file.name for file in chunks(c, server)}


def wipe(c: Cluster, server: int, wanted: set[str]) -> str | None:
    """Says what went wrong."""
    c.stop(server, "kill")
    shutil.rmtree(c.servers[server].data)
    starting = c.start_up()
    require(until(lambda: len(chunks(c, server)) > len(wanted) // 5, 120, 0.05), "it fetched too little")
    starting.kill()
    c.reload()
    c.stop(server, "kill")
    fetched = {file: file.stat().st_mtime_ns for file in chunks(c, server)}
    began, starting = now(), c.start_up()
    require(until(lambda: c.ready(server), 600, 0.02), "it never became ready")
    # What the log still holds is written from there, at most eight chunks behind.
    if len(lacking := wanted - names(c, server)) > 8:
        return f"it was ready without {len(lacking)} of {len(wanted)} chunks"
    say(f"{c.servers[server].id} had {len(fetched)} of {len(wanted)} chunks, and was ready in {now() - began:.0f} s")
    finish(starting)
    c.reload()
    return None if all(file.stat().st_mtime_ns == at for file, at in fetched.items()) else "it fetched chunks twice"


def case() -> Verdict:
    args = options(way=("wipe", "replace"), megabytes=600)
    with Cluster(3 if args.way == "wipe" else 6, heap="256m") as c:
        queue = LongQueue(c)
        queue.fill(args.megabytes)
        holders = [c.index(name) for name in c.fragment(queue.name)["copies"]]
        c.await_health()
        wanted = set.intersection(*(names(c, server) for server in holders))
        for server in holders:
            if args.way == "replace":
                c.cli("remove", c.servers[server].id).check()
                shutil.rmtree(c.servers[server].data, ignore_errors=True)
            elif problem := wipe(c, server, wanted):
                return False, f"{c.servers[server].id}: {problem}"
        return queue.drain(), queue.figure()


if __name__ == "__main__":
    run(case)
