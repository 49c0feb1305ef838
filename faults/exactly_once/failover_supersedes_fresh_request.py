"""A request follows a failover for its timeout, also through a server that knew its client before a `resume`.

A client puts through a follower, and then resumes through another server. 3 s later the leader is paused, and the
client puts through the follower again. That must complete. With `--control` it resumes through the follower.
"""

import os
import signal
import time

from harness.cluster import Cluster, Verdict, options, run, say


def case() -> Verdict:
    args = options(control=False, trials=3)
    with Cluster(heap="512m") as cluster:
        port = cluster.queue_on(0) + "/in"
        failed = 0
        for trial in range(args.trials):
            cluster.await_health()
            leader = cluster.leader("cold0")
            via, third = cluster.others(leader)
            cluster.put(port, f"w{trial}", 1, "a", via).check()
            cluster.call("resume", {"port": port, "client": f"w{trial}"}, via if args.control else third).check()
            time.sleep(3)
            cluster.fail("pause", leader)
            say(answer := cluster.put(port, f"w{trial}", 2, "b", via))
            os.kill(cluster.servers[leader].pid, signal.SIGCONT)
            failed += not answer.ok
            time.sleep(4)
        return not failed, f"{failed} of {args.trials} puts from after the resume were turned away"


run(case)
