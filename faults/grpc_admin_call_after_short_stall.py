#!/usr/bin/env python3
"""docs/api.md: "A change that a server has held up does nothing, and gets 503, once a later call has named the same
connector".

A server stands still for `--stall` seconds, with a forced `undeploy` over gRPC in its socket. Meanwhile the caller
undeploys and deploys through another server, and an item is put. The item must still be there. With `--control` the
held call goes over HTTP."""

import json
import os
import signal
import time
import uuid

import grpc  # type: ignore[import]
from cluster import QUEUE, Cluster, Verdict, background, now, options, run, say
from port_stream import connect, field


def case() -> Verdict:
    args = options(control=False, stall=0.3, trials=6)
    lost = tried = 0
    with Cluster() as c:
        c.deploy("queue", QUEUE, c.site_of(0))
        connector = c.call("describe", {"connector": "queue"}).check().body["connector"]
        deploy = {"name": "queue", "connector": connector, "placement": [{"nodes": "*", "site": c.servers[0].site}]}
        undeploy = {"name": "queue", "force": True}
        catalog = c.index(c.call("status", {}).check().body["catalog"]["leader"])
        slow = next(server for server in (1, 2) if server != catalog)
        admin = connect(c.servers[slow].address).unary_unary("/tidelock.v1.Admin/Call")
        admin(field(1, "status"))

        def held() -> object:
            if args.control:
                return c.call("undeploy", undeploy, slow)
            try:
                return admin(field(1, "undeploy") + field(2, json.dumps(undeploy)) + field(3, uuid.uuid4().hex))
            except grpc.RpcError as error:
                return error.details()

        for trial in range(args.trials):
            time.sleep(2)
            os.kill(c.servers[slow].pid, signal.SIGSTOP)
            began = now()
            late = background(held)
            time.sleep(0.07)
            c.call("undeploy", undeploy).check()
            c.call("deploy", deploy).check()
            c.put("queue/in", f"writer{trial}", 1, "item").check()
            time.sleep(max(0, began + args.stall - now()))
            os.kill(c.servers[slow].pid, signal.SIGCONT)
            say(f"after a stall of {now() - began:.2f} s the held call got: {late.result()!r}")
            tried += 1
            lost += not c.take("queue/out", f"reader{trial}", 1, timeoutMs=500).ok
            c.call("deploy", deploy).check()
    return not lost, f"{lost} of {tried} items were dropped by an undeploy from before their deployment"


if __name__ == "__main__":
    run(case)
