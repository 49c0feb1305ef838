"""A request that is sent after its client's `resume` is not told that the client has resumed since.

A follower is paused for 2 s. Meanwhile a client resumes at the leader. It then sends a put to the follower: 0.1 s after
that has woken, or with `--when during` 0.5 s before. The put must complete. With `--control` it is sent 1 s after.
With `--link kept` it comes on a connection from before the pause.
"""

import os
import signal
import time
from functools import partial

from harness.cluster import Cluster, Verdict, options, run, say
from harness.open_requests import Sent, connect


def case() -> Verdict:
    args = options(control=False, when=("after", "during"), link=("new", "kept"), wait=0.1, trials=4)
    with Cluster(heap="512m") as cluster:
        port = cluster.queue_on(0) + "/in"
        failed = 0
        for trial in range(args.trials):
            leader = cluster.leader("cold0")
            follower = cluster.others(leader)[0]
            link = connect(cluster, follower) if args.link == "kept" else None
            put = partial(Sent, cluster, follower, "put", port, f"{port}{trial}", link, seq=1, value="new")
            cluster.fail("pause", follower)
            time.sleep(1)
            cluster.call("resume", {"port": port, "client": f"{port}{trial}"}, leader).check()
            time.sleep(0.5)
            early = put() if args.when == "during" else None
            time.sleep(0.5)
            os.kill(cluster.servers[follower].pid, signal.SIGCONT)
            time.sleep(1 if args.control else args.wait)
            answer = (early or put()).answer()
            say(answer)
            failed += not answer.ok
            time.sleep(1)
        return not failed, f"{failed} of {args.trials} puts from after the resume were turned away"


run(case)
