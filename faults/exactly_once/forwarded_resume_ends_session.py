"""A `resume` that reached a server before a later `resume` of its client does nothing after it (docs/api.md).

The link from a follower to the port's leader stalls. A `resume` goes to that follower. After 0.15 s its caller closes
the connection, resumes at the leader, and sends a take there. Then the link goes on. The take must go on waiting until
its timeout. With `--control` the follower is paused instead of its link.
"""

import os
import signal
import time
from contextlib import nullcontext

from harness.cluster import Verdict, background, now, options, run, say
from harness.slow_links import SlowLinks


def case() -> Verdict:
    args = options(control=False, trials=5)
    with SlowLinks(heap="512m") as cluster:
        queue = cluster.queue_on(0)
        ended = 0
        for trial in range(args.trials):
            leader = cluster.leader(queue)
            via = cluster.others(leader)[0]
            port = f"{queue}/out"
            name = {"port": port, "client": f"{port}{trial}"}
            cluster.call("resume", name, via).check()
            began = now()
            with nullcontext() if args.control else cluster.held(via, leader):
                if args.control:
                    cluster.fail("pause", via)
                background(lambda: cluster.call("resume", name, via, 0.15)).result()
                cluster.call("resume", name, leader).check()
                take = cluster.ask(leader, port, 1, 2, tag=str(trial))
                time.sleep(0.1)
            os.kill(cluster.servers[via].pid, signal.SIGCONT)
            stall = now() - began
            say(f"stall {stall:.2f} s; the take got", take.result())
            ended += take.result().outcome != "refused"
        return not ended, f"{ended} of {args.trials} takes were ended by an older resume"


run(case)
