#!/usr/bin/env python3
"""Only a request from before a `resume` or `forget` of its client gets the 503 that says so.

`--names` clients resume at a port. Then a follower is paused with the first put of a new name in its socket, and the
connector is moved. When the follower wakes, the put must fire. With `--control` no other client comes."""

import os
import signal
import time
from functools import partial

from cluster import QUEUE, Cluster, Verdict, background, options, run, say
from open_requests import Sent

THREADS = 50


def case() -> Verdict:
    args = options(control=False, names=1500)
    with Cluster(heap="512m") as c:
        c.deploy("queue", QUEUE)
        port = "queue/in"
        c.await_health()
        leader = c.leader("queue")
        follower, third = c.others(leader)

        def come(thread: int) -> None:
            for number in range(thread, 0 if args.control else args.names, THREADS):
                c.call("resume", {"port": port, "client": f"other{number}"}, leader).check()

        for others in [background(partial(come, thread)) for thread in range(THREADS)]:
            others.result()
        time.sleep(1)
        c.fail("pause", follower)
        time.sleep(0.05)
        held = Sent(c, follower, "put", port, "crane", seq=1, value="item")
        time.sleep(1)
        c.call("move", {"connector": "queue", "to": c.servers[third].id}, leader).check()
        os.kill(c.servers[follower].pid, signal.SIGCONT)
        say("the held put got", held.answer())
        items, _ = c.drain("queue/out", third)
    return len(items) == 1, f"one put gave {len(items)} items"


if __name__ == "__main__":
    run(case)
