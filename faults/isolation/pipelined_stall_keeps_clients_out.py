#!/usr/bin/env python3
"""limits.md: at the limit on connections, one that is "stalled within a request" is closed for a new client.

`--how stall`: many connections each send a whole request and half of a second together, and stall.
`--how junk`: one connection sends a take, a malformed request and 33 MB more, and 100 readers then begin to wait.
A new client must be served. `--control` sends the half request alone, or no junk. `--old` is another launcher.
"""

import json
import resource
import socket
import time
from contextlib import ExitStack, suppress
from pathlib import Path

from harness import cluster as library
from harness.cluster import QUEUE, Cluster, Verdict, options, require, run, say

WHOLE = b"GET /healthz HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n"
HALF = b"POST /v1/status HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Length: 2\r\n\r\n"
PLACES = 8192


def take(client: str) -> bytes:
    body = json.dumps({"port": "q/out", "client": client, "seq": 1, "timeoutMs": 80_000})
    return f"POST /v1/take HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode()


def case() -> Verdict:
    args = options(control=False, how=("stall", "junk"), old="")
    if args.old:
        library.TIDELOCK = Path(args.old).absolute()
    most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    require(most > 2 * PLACES, "too few files may be open")
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    with Cluster(1, heap="256m") as c, ExitStack() as sockets:
        c.deploy("q", QUEUE)
        host, port = c.servers[0].http.removeprefix("http://").split(":")

        def send(data: bytes) -> None:
            with suppress(ConnectionError):
                sockets.enter_context(socket.create_connection((host, int(port)), 20)).sendall(data)

        if args.how == "stall":
            for _ in range(PLACES + 300):
                send(HALF if args.control else WHOLE + HALF)
                time.sleep(0.001)
        else:
            send(take("broken") + b"nonsense\r\n\r\n" + b"x" * (0 if args.control else (PLACES - 50) * 4096))
            time.sleep(2)
            for number in range(100):
                send(take(f"reader{number}"))
                time.sleep(0.02)
        time.sleep(5)
        put, status = c.put("q/in", "crane", 1, "item", timeoutMs=5000), c.cli("status")
        say("put:", put, "status:", status.code)
    return put.ok and status.code == 0, f"a new client's put is {put.outcome}, and `status` exits with {status.code}"


if __name__ == "__main__":
    run(case)
