"""A put that reached a server before its client's `resume` does nothing after it (docs/api.md).

A follower is paused for `--stall` seconds, which is too short for it to notice. Meanwhile it is sent a put, and then
the client resumes at the leader. If the resume says that the put's seq is unused, the put must not fire. With
`--control` the put goes to the leader."""

import os
import signal
import time

from harness.cluster import Cluster, Verdict, options, run
from harness.open_requests import Sent, connect


def case() -> Verdict:
    args = options(control=False, stall=0.004, trials=200)
    with Cluster(heap="512m") as c:
        port = c.queue_on(0) + "/in"
        leader = c.leader("cold0")
        follower = c.others(leader)[0]
        late = 0
        for trial in range(args.trials):
            near, far = connect(c, leader), connect(c, leader if args.control else follower)
            time.sleep(0.02)
            os.kill(c.servers[follower].pid, signal.SIGSTOP)
            put = Sent(c, follower, "put", port, f"w{trial}", far, seq=1, value=trial)
            resume = Sent(c, leader, "resume", port, f"w{trial}", near)
            time.sleep(args.stall)
            os.kill(c.servers[follower].pid, signal.SIGCONT)
            unused = resume.answer().check().body["nextSeq"] == 1
            late += put.answer().ok and unused
        return not late, f"{late} of {args.trials} puts fired after their resume"


if __name__ == "__main__":
    run(case)
