#!/usr/bin/env python3
"""api.md: "An operation whose client closes its connection stops waiting". A client pipelines 2,000 HTTP puts at a
`sync` where nobody takes, and closes. A reader that comes 3 s later must get nothing. `--control` pipelines 20."""

import json
import socket
import time
from urllib.parse import urlsplit

from harness.cluster import Cluster, Verdict, options, run


def case() -> Verdict:
    args = options(control=False, puts=2000, size=0)
    with Cluster() as c:
        c.deploy("hand", "(in, out) { sync(in, out) }")
        requests = ""
        for seq in range(1, 1 + (20 if args.control else args.puts)):
            body = json.dumps({"port": "hand/in", "client": "crane", "seq": seq, "value": [seq, "x" * args.size]})
            requests += f"POST /v1/put HTTP/1.1\r\nHost: localhost\r\nContent-Length: {len(body)}\r\n\r\n{body}"
        address = urlsplit(c.servers[0].http)
        with socket.create_connection((address.hostname, address.port or 80), timeout=10) as link:
            link.sendall(requests.encode())
            time.sleep(1)
        time.sleep(3)
        late = [number for number, _ in c.drain("hand/out")[0]]
    return not late, f"puts that fired 3 s after their client had closed: {late}"


if __name__ == "__main__":
    run(case)
