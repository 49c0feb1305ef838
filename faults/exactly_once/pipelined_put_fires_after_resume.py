"""A put that reached a server before its client's `resume` does nothing after it (docs/api.md).

A follower is paused for `--stall` seconds and sent a put. The client resumes elsewhere, and is told that the put's seq
is unused. Then a `GET /healthz` is pipelined behind the put. The put must not fire. `--control` leaves the GET out.
"""

import json
import os
import signal
import socket
import time
from urllib.parse import urlsplit

from harness.cluster import Cluster, Verdict, now, options, require, run, say


def case() -> Verdict:
    args = options(control=False, stall=0.3, trials=5)
    with Cluster(heap="512m") as cluster:
        port = cluster.queue_on(0) + "/in"
        leader = cluster.leader("cold0")
        follower = cluster.others(leader)[0]
        address = urlsplit(cluster.servers[follower].http)
        cluster.call("resume", {"port": port, "client": "warm"}, leader).check()
        cluster.put(port, "warm", 1, 0, follower).check()
        fired = 0
        for trial in range(args.trials):
            name = {"port": port, "client": f"w{trial}"}
            body = json.dumps(name | {"seq": 1, "value": "old"})
            head = f"POST /v1/put HTTP/1.1\r\nHost: localhost\r\nContent-Length: {len(body)}\r\n\r\n"
            with socket.create_connection((address.hostname, address.port or 80), timeout=10) as link:
                cluster.fail("pause", follower)
                began = now()
                time.sleep(0.02)
                link.sendall((head + body).encode())
                time.sleep(0.05)
                require(cluster.call("resume", name, leader).check().body["nextSeq"] == 1, "the put fired too soon")
                if not args.control:
                    link.sendall(b"GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n")
                time.sleep(max(0, args.stall - (now() - began)))
                os.kill(cluster.servers[follower].pid, signal.SIGCONT)
                say("the put got", status := link.recv(12).decode())
            fired += status.endswith("200")
            time.sleep(1)
        return not fired, f"{fired} of {args.trials} puts fired after their resume"


run(case)
