#!/usr/bin/env python3
"""A writer offers 200 MB to a connector with `--max-bytes 50MB`. It is held back at about that, also after a failover,
`status` and `why` name the limit, and another connector goes on. A higher limit lets more in, and everything
arrives once a reader comes.

With `--split`, the buffer's ends are on different shards. With `--delay`, it is a `delay`."""

import time

from harness.cluster import Cluster, Verdict, finish, options, run, say, until
from harness.long_queue import LongQueue


class LongDelay(LongQueue):
    BODY = '(in, out) { delay<"1s", 1000000>(in, out) }'


def case() -> Verdict:
    args = options(split=False, delay=False)
    with Cluster(heap="256m") as c:
        ends = f"[{{nodes: in, site: {c.servers[0].site}}}, {{nodes: out, site: {c.servers[1].site}}}]"
        queue = (LongDelay if args.delay else LongQueue)(c, "--max-bytes", "50MB", rules=ends * args.split)
        writer = queue.overfill(200)
        c.stop(c.leader(queue.name, "out"), "kill")
        c.up().check()
        time.sleep(3)
        if not 45 <= (held := queue.megabytes()) <= 60:
            return False, f"it holds {held} MB"
        # The lead may be on its way back, and a new leader of a half knows the limit once it has heard from the other.
        is_named = until(lambda: all("--max-bytes" in text for text in queue.explanations()), 20)
        say(*queue.explanations())
        if not is_named:
            return False, "status or why does not name the limit"
        LongQueue(c, name="other").fill(100)
        queue.deploy("--max-bytes", "100MB", "--yes")
        if not until(lambda: 95 <= queue.megabytes() <= 110, 30):
            return False, f"it holds {queue.megabytes()} MB after the limit was doubled"
        return queue.drain() and finish(writer).code == 0, f"held at {held} MB; {queue.figure()}"


if __name__ == "__main__":
    run(case)
