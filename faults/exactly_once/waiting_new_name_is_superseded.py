#!/usr/bin/env python3
"""An HTTP request follows failovers and moves for its timeout.

A new name's take waits at an empty queue, through a follower. Meanwhile `--names` other names come and go at the port,
as throwaway sessions do. Then the leader is killed, or the connector moves, and an item is put. The take must get it.
With `--event pause` the follower stands still meanwhile. With `--control` only 100 names come and go."""

import os
import signal
import time
from functools import partial

from harness.cluster import QUEUE, Cluster, Verdict, background, options, run
from harness.open_requests import Sent

THREADS = 50


def case() -> Verdict:
    args = options(control=False, event=("kill", "move", "pause", "none"), names=1100, before=0)
    with Cluster(heap="512m") as c:
        c.deploy("q", QUEUE)
        c.await_health()
        leader = c.leader("q")
        follower = c.others(leader)[0]

        def come(prefix: str, names: int, thread: int) -> None:
            for number in range(thread, names, THREADS):
                c.call("forget", {"port": "q/out", "client": f"{prefix}{number}"}, leader).check()

        def crowd(prefix: str, names: int) -> None:
            for others in [background(partial(come, prefix, names, thread)) for thread in range(THREADS)]:
                others.result()

        crowd("earlier", args.before)
        time.sleep(0.5)
        if args.event == "pause":
            c.fail("pause", follower)
            time.sleep(0.05)
        take = Sent(c, follower, "take", "q/out", "customs", seq=1, timeoutMs=60_000)
        time.sleep(0.5)
        crowd("other", 100 if args.control else args.names)
        if args.event == "kill":
            c.stop(leader, "kill")
        elif args.event == "move":
            c.call("move", {"connector": "q", "to": c.servers[follower].id}).check()
        elif args.event == "pause":
            os.kill(c.servers[follower].pid, signal.SIGCONT)
        c.put("q/in", "w", 1, "item", follower).check()
        answer = take.answer()
    return answer.ok, f"the waiting take got {answer}"


if __name__ == "__main__":
    run(case)
