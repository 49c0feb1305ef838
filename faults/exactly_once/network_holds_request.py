"""A put that the network has held does nothing after its client has been erased.

A relay holds back an HTTP put. Its client repeats it at another server, and erases its name. Then the relay
passes it on. The item must arrive once. With `--control` it never does. With `--closed` the client had closed
the connection, and the relay passes that on too.
"""

import json
import socket
from urllib.parse import urlsplit

from harness.cluster import QUEUE, Cluster, Verdict, options, run


def case() -> Verdict:
    args = options(control=False, closed=False)
    with Cluster() as cluster:
        cluster.deploy("queue", QUEUE)
        name = {"port": "queue/in", "client": "crane"}
        body = json.dumps({**name, "seq": 1, "value": 7})
        head = f"POST /v1/put HTTP/1.1\r\nHost: localhost\r\nContent-Length: {len(body)}\r\n\r\n"
        cluster.put("queue/in", "crane", 1, 7, 1).check()
        cluster.call("forget", name, 1).check()
        if not args.control:
            server = urlsplit(cluster.servers[0].http)
            with socket.create_connection((server.hostname, server.port or 80), timeout=30) as relay:
                relay.sendall((head + body).encode(), socket.MSG_MORE if args.closed else 0)
                if not args.closed:
                    relay.recv(1)
        items, _ = cluster.drain("queue/out", 1, 3)
        return len(items) == 1, f"one put gave {len(items)} items"


run(case)
