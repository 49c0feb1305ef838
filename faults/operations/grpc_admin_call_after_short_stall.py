#!/usr/bin/env python3
"""docs/api.md: a change that a server has held up does nothing once a later call has named the same
connector.

A server stands still for `--stall` seconds, with a forced `undeploy` over gRPC in its socket. Meanwhile the caller
undeploys and deploys through another server, and an item is put. The item must still be there. With `--control` the
held call goes over HTTP."""

import os
import signal
import time

import grpc  # type: ignore[import]
from harness.cluster import Cluster, Verdict, background, now, options, run, say
from harness.late_calls import UNDEPLOY, Redeployed, undeploy_request
from harness.port_stream import connect, field


def case() -> Verdict:
    args = options(control=False, stall=0.3, trials=6)
    lost = tried = 0
    with Cluster() as c:
        queue = Redeployed(c)
        slow = queue.bystander
        admin = connect(c.servers[slow].address).unary_unary("/tidelock.v1.Admin/Call")
        admin(field(1, "status"))

        def held() -> object:
            if args.control:
                return c.call("undeploy", UNDEPLOY | version, slow)
            try:
                return admin(undeploy_request(version))
            except grpc.RpcError as error:
                return error.details()

        for trial in range(args.trials):
            version = c.as_it_is("queue")
            time.sleep(2)
            os.kill(c.servers[slow].pid, signal.SIGSTOP)
            began = now()
            late = background(held)
            time.sleep(0.07)
            queue.renew_with_item(f"writer{trial}")
            time.sleep(max(0, began + args.stall - now()))
            os.kill(c.servers[slow].pid, signal.SIGCONT)
            say(f"after a stall of {now() - began:.2f} s the held call got: {late.result()!r}")
            tried += 1
            lost += not c.take("queue/out", f"reader{trial}", 1, timeoutMs=500).ok
            queue.deploy()
    return not lost, f"{lost} of {tried} items were dropped by an undeploy from before their deployment"


if __name__ == "__main__":
    run(case)
