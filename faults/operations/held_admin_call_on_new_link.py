#!/usr/bin/env python3
"""docs/api.md: a change that a server has held up does nothing once a later call has named the same
connector. That also holds for a gRPC call on a connection that was made during the stall.

A server stands still for `--stall` seconds. A client connects, and sends a forced `undeploy` without waiting for the
server's settings, as HTTP/2 allows. Later the caller undeploys and deploys through another server, and an item is put.
The item must still be there. With `--control` the connection is from before the stall."""

import os
import signal
import socket
import time

from harness.cluster import Cluster, Verdict, now, options, run, say
from harness.late_calls import Redeployed, undeploy_request

PREFACE = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
HEADERS = {
    ":method": "POST",
    ":scheme": "http",
    ":path": "/tidelock.v1.Admin/Call",
    ":authority": "localhost",
    "content-type": "application/grpc",
    "te": "trailers",
}


def frame(kind: int, flags: int, stream: int, content: bytes) -> bytes:
    return len(content).to_bytes(3) + bytes([kind, flags]) + stream.to_bytes(4) + content


def first_call(request: bytes) -> bytes:
    head = "".join(f"\0{chr(len(name))}{name}{chr(len(value))}{value}" for name, value in HEADERS.items())
    message = b"\0" + len(request).to_bytes(4) + request
    return PREFACE + frame(4, 0, 0, b"") + frame(1, 4, 1, head.encode()) + frame(0, 1, 1, message)


def case() -> Verdict:
    args = options(control=False, stall=2.0, trials=3)
    lost = 0
    with Cluster(heap="512m") as c:
        queue = Redeployed(c)
        slow = c.servers[queue.bystander]
        host, _, port = slow.address.rpartition(":")
        for trial in range(args.trials):
            early = socket.create_connection((host, int(port))) if args.control else None
            version = c.as_it_is("queue")
            time.sleep(2)
            os.kill(slow.pid, signal.SIGSTOP)
            began = now()
            time.sleep(0.02)
            with early or socket.create_connection((host, int(port))) as link:
                link.sendall(first_call(undeploy_request(version)))
                time.sleep(args.stall / 4)
                queue.renew_with_item(f"writer{trial}")
                time.sleep(max(0, began + args.stall - now()))
                os.kill(slow.pid, signal.SIGCONT)
                time.sleep(3)
            say("the take got", taken := c.take("queue/out", f"reader{trial}", 1, timeoutMs=500))
            lost += not taken.ok
            queue.deploy()
    return not lost, f"{lost} of {args.trials} items were dropped by an undeploy from before their deployment"


if __name__ == "__main__":
    run(case)
