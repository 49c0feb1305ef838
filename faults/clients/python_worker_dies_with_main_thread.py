#!/usr/bin/env python3
"""The blocking Python client is safe from any thread (docs/python.md), and a worker runs until it is closed. Here a
thread waits for the worker, and the main thread returns after it has started that. With --control it joins the thread.
"""

import time

from harness.cluster import Cluster, Verdict, finish, options, run, say
from harness.services import command, hear, start

SERVICE = """
import sys, threading, tidelock
worker = tidelock.connect().worker("j/work", "j/result", lambda job: job.value, concurrency=8)
thread = threading.Thread(target=worker.wait)
thread.start()
print("ready")
if sys.argv[1] == "join":
    thread.join()"""


def case() -> Verdict:
    args = options(control=False)
    with Cluster(1) as c:
        c.deploy("j", '(in, work, result, out, failed) { jobs<"", "2s", 1, 100>(in, work, result, out, failed) }')
        hear(service := start(c, command(c, "python", SERVICE), "join" if args.control else "return"))
        time.sleep(1)
        c.call("put", {"port": "j/in", "client": "w", "seq": 1, "values": list(range(20))}).check()
        time.sleep(4)
        out, failed = c.drain("j/out")[0], c.drain("j/failed")[0]
        if service.poll() is not None:
            say("the worker has ended:", finish(service).last_line)
    return len(out) == 20, f"{len(out)} of 20 jobs were done, and {len(failed)} failed"


if __name__ == "__main__":
    run(case)
