"""A client that leaks HTTP connections stops nobody else.

The server may have 1,024 open files. A client opens `--connections` and leaves them idle. Another then puts enough
for the log to need new files, each on a new connection. Every put must complete. `--connections 0` is the control.
"""

import resource
import socket
from contextlib import ExitStack
from urllib.parse import urlsplit

from harness.cluster import QUEUE, Cluster, Verdict, options, run, say

PUTS = 60


def case() -> Verdict:
    args = options(connections=1500)
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with Cluster(1, heap="512m") as cluster, ExitStack() as leaked:
        cluster.deploy("queue", QUEUE)
        resource.prlimit(cluster.servers[0].pid, resource.RLIMIT_NOFILE, (1024, 1024))
        server = urlsplit(cluster.servers[0].http)
        for _ in range(args.connections):
            leaked.enter_context(socket.create_connection((server.hostname, server.port or 80), timeout=10))
        for seq in range(1, PUTS + 1):
            put = cluster.put("queue/in", "crane", seq, "x" * 500_000, timeoutMs=5000)
            if not put.ok:
                say(put)
                return False, f"put {seq} of {PUTS} failed"
    return True, f"all {PUTS} puts completed"


run(case)
