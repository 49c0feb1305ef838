#!/usr/bin/env python3
"""A chunk of which no good copy is left costs only its buffer. The shard's other connectors go on, at the latest after
`recover`, and `status` names the file (docs/operations.md, Damaged files and Recovering shards).

s3 is down while a backlog grows. Then s2 loses its disk, and s1 restarts with one damaged chunk. With all three
servers running, a small queue on the same shard must give its item. `--way gone` leaves s2 down for good. With
--control no chunk is damaged.
"""

import shutil

from harness.cluster import Verdict, options, require, run, say, until
from harness.long_queue import LongQueue, chunks
from harness.servers_by_hand import ByHand

SEEDS = [0, 1, 2]


def case() -> Verdict:
    args = options(way=("emptied", "gone"), control=False)
    with ByHand(heap="400m") as c:
        for server in SEEDS:
            c.launch(server, SEEDS)
        require(c.becomes_healthy(3), c.waits())
        queue, small = LongQueue(c), c.queue_on(0)
        c.put(f"{small}/in", "writer", 1, "kept").check()
        c.stop(2)
        queue.fill(320)
        c.stop(1, "kill")
        shutil.rmtree(c.servers[1].data)
        c.stop(0, "kill")
        if not args.control:
            with chunks(c, 0)[0].open("r+b") as file:
                file.write(b"damage")
        for server in SEEDS if args.way == "emptied" else [0, 2]:
            c.launch(server, SEEDS)

        def serves() -> bool:
            return bool(c.take(f"{small}/out", "reader", 1, timeoutMs=2000).value == "kept")

        if until(serves, 30):
            say(c.waits())
            return True, "the small queue gave its item"
        say("recover:", c.cli("recover", "--all", "--yes").text)
        if until(serves, 25):
            return True, "the small queue gave its item after `recover`"
        say("undeploy:", c.call("undeploy", {"name": queue.name, "force": True}))
        say(c.cli("status").text)
        return False, "the small queue stands still, also after `recover`"


if __name__ == "__main__":
    run(case)
