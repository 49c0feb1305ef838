#!/usr/bin/env python3
"""After `recover`, a shard that commits counts as available, and waits for nothing (docs/operations.md, Watching).

The far server s3 returns to a backlog. While it fetches that, s1 and s2 are lost for good, and `recover --all` goes on
from s3. Once that shard takes puts, `status` and `why` must not say that it can save nothing, or waits for a chunk.
With --control s3 is restarted before the recovery.
"""

import time

from harness.cluster import Verdict, options, require, run, say, until
from harness.long_queue import LongQueue, chunks
from harness.servers_by_hand import ByHand


def case() -> Verdict:
    args = options(control=False)
    with ByHand(heap="256m") as c:

        def launch(server: int) -> None:
            c.launch(server, [0, 1, 2], "--machine", f"m{server}")

        for server in range(3):
            launch(server)
        require(c.becomes_healthy(3), "the servers did not start")
        queue, small = LongQueue(c), c.queue_on(0)
        c.stop(2)
        queue.fill(400)
        launch(2)
        require(until(lambda: len(chunks(c, 2)) > 10, 60, 0.01), "s3 fetches nothing")
        c.fail("kill", 0)
        c.fail("kill", 1)
        time.sleep(3)
        say(len(chunks(c, 2)), "chunks had come")
        if args.control:
            c.stop(2)
            launch(2)
        require(until(lambda: c.cli("recover", "--all", "--yes").code == 0, 40), "the recovery failed")
        c.put(f"{small}/in", "writer", 1, 1, 2).check()
        right = until(lambda: c.status(2)["unavailable"] == 0 and "chunks" not in str(c.waits(2)), 10)
        say(c.cli("status").text)
        say(c.cli("why", f"{small}/in").text)
        return right, f"the shard commits, and `unavailable` is {c.status(2)['unavailable']}"


if __name__ == "__main__":
    run(case)
