#!/usr/bin/env python3
"""Different chunks of each running server are damaged or deleted. With no reader, all are sound again within a minute.
Then every chunk of the leader is damaged, and the backlog drains whole at once.

With `--everywhere`, one chunk is damaged on all three. Takes stop before it, and `status` names it. The servers still
restart, and the rest drains once the file is put back on one of them."""

from pathlib import Path

from harness.cluster import Cluster, Verdict, now, options, run, say, until
from harness.long_queue import LongQueue, chunks


def damage(file: Path) -> None:
    with file.open("r+b") as content:
        content.seek(5000)
        content.write(b"rot")


def on_some(c: Cluster, queue: LongQueue) -> Verdict:
    sound: dict[Path, bytes] = {}
    for server in range(3):
        rotten, deleted = chunks(c, server)[2 * server : 2 * server + 2]
        sound |= {file: file.read_bytes() for file in (rotten, deleted)}
        damage(rotten)
        deleted.unlink()
    began = now()
    if not until(lambda: all(file.exists() and file.read_bytes() == was for file, was in sound.items()), 60):
        return False, "a chunk that nobody read was not mended"
    say(f"mended in {now() - began:.0f} s")
    for file in chunks(c, c.leader(queue.name)):
        damage(file)
    return queue.drain(), queue.figure()


def on_all(c: Cluster, queue: LongQueue) -> Verdict:
    by_age = sorted(chunks(c, 1), key=lambda file: file.stat().st_mtime_ns)
    lost = by_age[len(by_age) // 2]
    sound = lost.read_bytes()
    for server in range(3):
        damage(next(file for file in chunks(c, server) if file.name == lost.name))
    if queue.drain() or not queue.taken:
        return False, f"{queue.figure()} although a chunk is lost"
    for server in range(3):
        c.stop(server, "kill")
    c.up().check()
    if not until(lambda: lost.name in c.cli("status").text, 30):
        return False, "status does not name the lost chunk"
    say(c.cli("status").text)
    lost.write_bytes(sound)
    return queue.drain() and until(c.healthy, 30), queue.figure()


def case() -> Verdict:
    args = options(everywhere=False)
    with Cluster(heap="256m") as c:
        queue = LongQueue(c)
        queue.fill(100)
        c.await_health()
        return (on_all if args.everywhere else on_some)(c, queue)


if __name__ == "__main__":
    run(case)
