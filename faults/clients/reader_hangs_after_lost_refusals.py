#!/usr/bin/env python3
"""After a `recover` that has lost steps, an open reader gets the next item or an error. It does not wait for ever.

A Python reader takes items 1 to 3, which it will acknowledge with its batch. s3 stops, and three timed takes find
nothing. s1 and s2 are lost, and `recover --all` goes on from s3. A new item is put.
With --control s3 stops last, so nothing is lost.
"""

import sys
import time

from harness.cluster import QUEUE, Verdict, background, options, require, run, say, until
from harness.servers_by_hand import ByHand

sys.path.insert(0, "clients/python/src")
import tidelock  # type: ignore[import]  # noqa: E402

SEEDS = [0, 1, 2]


def case() -> Verdict:
    chosen = options(way=("named", "unnamed"), control=False)
    with ByHand(heap="256m") as c:
        for server in SEEDS:
            c.launch(server, SEEDS)
        require(c.becomes_healthy(3), "the cluster did not start")
        c.deploy("q", QUEUE)
        with tidelock.connect(",".join(server.address for server in c.servers)) as cluster:
            reader = cluster.reader("q/out", "audit" if chosen.way == "named" else None)
            for item in range(1, 7):
                if item == 4 and not chosen.control:
                    c.stop(2)
                if item <= 3:
                    c.put("q/in", "before", item, item).check()
                    require(isinstance(taken := reader.take(30), tidelock.Completed), taken)
                else:
                    require(until(lambda: isinstance(reader.take(0.5), tidelock.Refused), 60), "no take was refused")
            time.sleep(2)
            for server in [0, 1] + [2] * chosen.control:
                c.stop(server, "kill")
            c.launch(2, SEEDS)
            require(until(lambda: "shards" in c.status(2), 60), "s3 did not start")
            say(c.cli("recover", "--all", "--yes").check().text)
            c.put("q/in", "after", 1, "new", via=2).check()
            answer = background(reader.take)
            ended = until(answer.done, 40)
            say("why:", c.cli("why", "q/out").text)
            figure = repr(answer.exception() or answer.result()) if ended else "nothing in 40 s, and no error"
    return ended, f"with an item in the queue, the reader got {figure}"


if __name__ == "__main__":
    run(case)
