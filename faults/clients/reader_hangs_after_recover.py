#!/usr/bin/env python3
"""After a `recover` that has lost steps, an open reader gets the next item or an error. It does not wait for ever.

A Python reader takes items 1 to 3. s3 stops, and the reader takes 4 to 6. s1 and s2 are lost, and `recover --all`
goes on from s3. A new item is put. --way unnamed takes without a name, and loop iterates so; named acknowledges
only at the end of a batch. With --control s3 stops last, so nothing is lost.
"""

import sys
import time

from harness.cluster import QUEUE, Verdict, background, options, require, run, say, until
from harness.servers_by_hand import ByHand

sys.path.insert(0, "clients/python/src")
import tidelock  # type: ignore[import]  # noqa: E402

SEEDS = [0, 1, 2]


def case() -> Verdict:
    chosen = options(way=("unnamed", "named", "loop"), control=False)
    with ByHand(heap="256m") as c:
        for server in SEEDS:
            c.launch(server, SEEDS)
        require(c.becomes_healthy(3), "the cluster did not start")
        c.deploy("q", QUEUE)
        with tidelock.connect(",".join(server.address for server in c.servers)) as cluster:
            reader = cluster.reader("q/out", "audit" if chosen.way == "named" else None)

            def take(timeout: float | None = None) -> object:
                return next(reader) if chosen.way == "loop" else reader.take(timeout)

            for item in range(1, 7):
                if item == 4 and not chosen.control:
                    c.stop(2)
                c.put("q/in", "before", item, item).check()
                taken = take(30)
                require(isinstance(taken, tidelock.Completed), taken)
            time.sleep(2)
            for server in [0, 1] + [2] * chosen.control:
                c.stop(server, "kill")
            c.launch(2, SEEDS)
            require(until(lambda: "shards" in c.status(2), 60), "s3 did not start")
            say(c.cli("recover", "--all", "--yes").check().text)
            c.put("q/in", "after", 1, "new", via=2).check()
            answer = background(take)
            ended = until(answer.done, 40)
            say("why:", c.cli("why", "q/out").text)
            figure = repr(answer.exception() or answer.result()) if ended else "nothing in 40 s, and no error"
    return ended, f"with an item in the queue, the reader got {figure}"


if __name__ == "__main__":
    run(case)
