#!/usr/bin/env python3
"""A request that reached a server before a `resume` or `forget` of its client does nothing after it.

One name was erased earlier. A follower is paused with another's put in its socket, and that client repeats the put at
the leader and erases its name. Then 1,400 other clients resume at the port. Half way, the name that was erased first
peeks, which changes nothing. The leader is killed. When the follower wakes, the put must not fire again.
With `--control` that peek is left out."""

import os
import signal
import time
from functools import partial

from harness.cluster import QUEUE, Cluster, Verdict, background, options, run, say
from harness.open_requests import Sent

THREADS = 50


def case() -> Verdict:
    args = options(control=False)
    with Cluster(heap="512m") as c:
        c.deploy("queue", QUEUE)
        port = "queue/in"
        c.await_health()
        leader = c.leader("queue")
        follower, third = c.others(leader)
        c.put(port, "early", 1, "earlier item", leader).check()
        c.call("forget", {"port": port, "client": "early"}, leader).check()
        c.take("queue/out", "first", 1, leader).check()
        time.sleep(1)
        c.fail("pause", follower)
        time.sleep(0.05)
        held = Sent(c, follower, "put", port, "crane", seq=1, value="item")
        time.sleep(1)
        c.put(port, "crane", 1, "item", leader).check()
        c.call("forget", {"port": port, "client": "crane"}, leader).check()

        def come(first: int) -> None:
            for number in range(first, first + 700, THREADS):
                c.call("resume", {"port": port, "client": f"other{number}"}, leader).check()

        for half in 0, 700:
            if half and not args.control:
                c.call("resume", {"port": port, "client": "early", "peek": True}, leader).check()
            for others in [background(partial(come, half + thread)) for thread in range(THREADS)]:
                others.result()
        c.stop(leader, "kill")
        os.kill(c.servers[follower].pid, signal.SIGCONT)
        say("the held put got", held.answer())
        items, _ = c.drain("queue/out", third)
    return len(items) == 1, f"one put gave {len(items)} items"


if __name__ == "__main__":
    run(case)
