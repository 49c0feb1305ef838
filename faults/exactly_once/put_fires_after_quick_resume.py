"""A put that reached a server before its client's `resume` does nothing after it (docs/api.md).

A follower is paused and sent a put. `--wait` seconds later the client resumes elsewhere, and is told that the
put's seq is
unused. The follower wakes `--stall` seconds after it was paused. The put must not fire. `--wait 0.6` is the control.
"""

import os
import signal
import time

from harness.cluster import Cluster, Verdict, now, options, require, run, say


def case() -> Verdict:
    args = options(wait=0.03, stall=2.0, trials=8)
    with Cluster() as cluster:
        port = cluster.queue_on(0) + "/in"
        leader = cluster.leader("cold0")
        follower = cluster.others(leader)[0]
        fired = 0
        for trial in range(args.trials):
            name = {"port": port, "client": f"{port}{trial}"}
            cluster.call("resume", name, leader).check()
            cluster.ask(follower, port, 1, 5, "first", str(trial)).result().check()
            cluster.fail("pause", follower)
            began = now()
            time.sleep(0.01)
            put = cluster.ask(follower, port, 2, 10, "old", str(trial))
            time.sleep(args.wait)
            require(cluster.call("resume", name, leader).check().body["nextSeq"] == 2, "the put fired too soon")
            resumed = now() - began
            time.sleep(max(0, args.stall - resumed))
            os.kill(cluster.servers[follower].pid, signal.SIGCONT)
            say(f"resumed {resumed:.2f} s into the pause; the put got", put.result())
            fired += put.result().ok
            time.sleep(1.5)
        return not fired, f"{fired} of {args.trials} puts fired after their resume"


run(case)
