#!/usr/bin/env python3
"""A put that reached a server before its client's `resume` over gRPC does nothing after it (docs/api.md).

A follower is paused for `--stall` seconds, which is too short for it to notice. Meanwhile it is sent an HTTP put, and
then a stream resumes the name at the leader. If `opened` says that the put's seq is unused, the put must not fire."""

import os
import signal
import time
from queue import SimpleQueue

from harness import port_stream
from harness.cluster import Cluster, Verdict, options, run
from harness.open_requests import Sent, connect
from harness.port_stream import field, fields


def case() -> Verdict:
    args = options(stall=0.004, trials=200)
    with Cluster(heap="512m") as c:
        port = c.queue_on(0) + "/in"
        leader = c.leader("cold0")
        follower = c.others(leader)[0]
        session = port_stream.connect(c.servers[leader].address).stream_stream("/tidelock.v1.Ports/Session")
        late = 0
        for trial in range(args.trials):
            far = connect(c, follower)
            requests: SimpleQueue[bytes] = SimpleQueue()
            stream = session(iter(requests.get, b""))
            time.sleep(0.02)
            os.kill(c.servers[follower].pid, signal.SIGSTOP)
            put = Sent(c, follower, "put", port, f"w{trial}", far, seq=1, value=trial)
            requests.put(field(1, field(1, port) + field(2, f"w{trial}") + field(3, 1)))
            time.sleep(args.stall)
            os.kill(c.servers[follower].pid, signal.SIGCONT)
            opened = next(part for response in stream for key, part in fields(response) if key == 1)
            assert isinstance(opened, bytes)
            late += put.answer().ok and dict(fields(opened))[2] == 1
            requests.put(b"")
        return not late, f"{late} of {args.trials} puts fired after their resume"


if __name__ == "__main__":
    run(case)
