#!/usr/bin/env python3
"""docs/api.md: "A request that reached a server before a `resume` or `forget` of its client does nothing after it".

A follower is paused with a put in its socket. The client repeats the put at the leader, and erases its name. Then
`--names` other clients resume at the port, and the leader has a `--fault`. When the follower wakes, the put must not
fire again. With `--control` no other client comes."""

import os
import signal
import time
from functools import partial

from cluster import QUEUE, Cluster, Verdict, background, options, run, say
from open_requests import Sent

THREADS = 50


def case() -> Verdict:
    args = options(control=False, names=4500, fault=("kill", "none", "move"), others=("resume", "forget"))
    with Cluster(heap="512m") as c:
        c.deploy("queue", QUEUE)
        port = "queue/in"
        c.await_health()
        leader = c.leader("queue")
        follower, third = c.others(leader)
        c.fail("pause", follower)
        time.sleep(0.05)
        held = Sent(c, follower, "put", port, "crane", seq=1, value="item")
        time.sleep(1)
        c.put(port, "crane", 1, "item", leader).check()
        c.call("forget", {"port": port, "client": "crane"}, leader).check()

        def come(thread: int) -> None:
            for number in range(thread, 0 if args.control else args.names, THREADS):
                c.call("resume", name := {"port": port, "client": f"other{number}"}, leader).check()
                if args.others == "forget":
                    c.call("forget", name, leader).check()

        for others in [background(partial(come, thread)) for thread in range(THREADS)]:
            others.result()
        if args.fault == "kill":
            c.stop(leader, "kill")
        elif args.fault == "move":
            c.call("move", {"connector": "queue", "to": c.servers[third].id}, leader).check()
        os.kill(c.servers[follower].pid, signal.SIGCONT)
        say("the held put got", held.answer())
        items, _ = c.drain("queue/out", third)
    return len(items) == 1, f"one put gave {len(items)} items"


if __name__ == "__main__":
    run(case)
