#!/usr/bin/env python3
"""A shard that can commit nothing counts as `unavailable` in `status` (docs/operations.md, Watching).

The far server s3 returns to a backlog, and s2 crashes while s3 fetches that. A small queue on the same shard must
either take puts, or its shard must count as unavailable. With --control s2 stays up.
"""

import time

from harness.cluster import Verdict, options, require, run, say, until
from harness.long_queue import LongQueue, chunks
from harness.sites import Sites


def case() -> Verdict:
    args = options(control=False)
    with Sites("--rtt", "a-c=200ms,b-c=200ms", heap="400m") as c:
        queue, small = LongQueue(c), c.queue_on(0)
        c.fail("cut", 2)
        queue.fill(400)
        c.heal()
        require(until(lambda: len(chunks(c, 2)) > 40, 60), "s3 fetches nothing")
        if not args.control:
            c.stop(1, "kill")
        time.sleep(5)
        for _ in range(6):
            if c.put(f"{small}/in", "writer", 1, 1, timeoutMs=2000).ok:
                return True, "the shard commits"
            if c.call("status", {}).check().body["unavailable"]:
                return True, "the shard counts as unavailable"
        say(c.cli("status").text)
        say(c.cli("why", f"{small}/in").text)
        return False, "the shard committed nothing for over 15 s, while `unavailable` was 0"


if __name__ == "__main__":
    run(case)
