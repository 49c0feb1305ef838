#!/usr/bin/env python3
"""A step goes at most a sixteenth late, also if a failover or a change follows a time in which the history was empty.

docs/history.md: "A step goes after its time, and never earlier ... It may stay a sixteenth longer, and time in
which its shard has no leader does not count."

A connector keeps steps for 64 s. Its history is trimmed to nothing, and it rests for 40 s. Then 2 MB are put, and
at once
--way kill: its leader is killed;
--way move: it is moved.
--control does neither. The steps must be gone after their time, a sixteenth, and 6 s for the failover."""

import os
import time

from harness.cluster import QUEUE, Cluster, Verdict, now, options, require_in_time, run, until

KEPT_SECONDS = 64
REST_SECONDS = 40
MOST_SECONDS = KEPT_SECONDS * 17 / 16 + 6


def case() -> Verdict:
    chosen = options(way=("kill", "move"), control=False)
    with Cluster(3, "384m") as c:
        c.try_deploy("q", QUEUE, "--history", f"{KEPT_SECONDS}s").check()
        leader = c.leader("q")
        via = c.others(leader)[0]
        c.put("q/in", "first", 1, 1).check()
        time.sleep(3)
        c.call("history-trim", {"connector": "q", "before": "0s"}).check()
        time.sleep(REST_SECONDS)
        values = [os.urandom(350_000).hex() for _ in range(3)]
        began = now()
        c.call("put", {"port": "q/in", "client": "writer", "seq": 1, "values": values}, leader).check()
        time.sleep(0.3)
        if not chosen.control and chosen.way == "kill":
            c.fail("kill", leader)
        elif not chosen.control:
            c.call("move", {"connector": "q", "to": c.servers[via].id}).check()
        require_in_time(now() - began < KEPT_SECONDS / 32, "the fault came after the history's next tick")

        def is_gone() -> bool:
            return c.call("history", {"connector": "q", "limit": 1}, via).body.get("steps") == []

        until(is_gone, 2 * KEPT_SECONDS + REST_SECONDS, 1)
        seconds = now() - began
    return seconds <= MOST_SECONDS, f"with --history {KEPT_SECONDS}s, the steps stayed for {seconds:.0f} s"


if __name__ == "__main__":
    run(case)
