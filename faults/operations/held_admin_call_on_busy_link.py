#!/usr/bin/env python3
"""docs/api.md: a change that a server has held up does nothing once a later call has named the same
connector. That also holds on a gRPC connection that carries other calls.

A server stands still for `--stall` seconds, with a forced `undeploy` in its socket. Until the stall, the connection was
busy with `describe` calls. Meanwhile the caller undeploys and deploys through another server, and an item is put. The
item must still be there. With `--control` the other calls have a connection of their own."""

import os
import signal
import threading
import time
from contextlib import suppress

import grpc  # type: ignore[import]
from harness.cluster import Cluster, Verdict, background, now, options, run, say
from harness.late_calls import Redeployed, undeploy_request
from harness.port_stream import connect, field


def case() -> Verdict:
    args = options(control=False, stall=0.3, seconds=60)
    lost = tried = 0
    with Cluster(heap="512m") as c:
        queue = Redeployed(c)
        slow = queue.bystander
        admin, other = (connect(c.servers[slow].address).unary_unary("/tidelock.v1.Admin/Call") for _ in range(2))
        admin(field(1, "status"))
        ended = threading.Event()

        def watch() -> None:
            while not ended.is_set():
                with suppress(grpc.RpcError):
                    (other if args.control else admin)(field(1, "describe") + field(2, '{"connector": "queue"}'))

        def held() -> object:
            try:
                return admin(undeploy_request(version))
            except grpc.RpcError as error:
                return error.details()

        for _ in range(8):
            background(watch)
        end = now() + args.seconds
        while now() < end and lost < 3:
            version = c.as_it_is("queue")
            time.sleep(0.3 if args.stall < 0.4 else 1)
            os.kill(c.servers[slow].pid, signal.SIGSTOP)
            began = now()
            time.sleep(0.02)
            late = background(held)
            time.sleep(args.stall / 4)
            queue.renew_with_item(f"writer{tried}")
            time.sleep(max(0, began + args.stall - now()))
            os.kill(c.servers[slow].pid, signal.SIGCONT)
            stall, answer = now() - began, late.result()
            if not (taken := c.take("queue/out", f"reader{tried}", 1, timeoutMs=500)).ok:
                say(f"after a stall of {stall:.2f} s the held call got {answer!r}, and the take {taken}")
                lost += 1
            tried += 1
            queue.deploy()
        ended.set()
    return not lost, f"{lost} of {tried} items were dropped by an undeploy from before their deployment"


if __name__ == "__main__":
    run(case)
