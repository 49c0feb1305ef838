#!/usr/bin/env python3
"""The death of a process withdraws its saved requests, however it dies (clients.md, Failover; promises.md, Waiting).

A Python asyncio service waits with a put at a high input, or with a take behind a `lossy`, and ends without `close()`:
by an uncaught exception or by Ctrl-C. Two seconds after its process has gone, its put must not fire, and its take must
not get an item in place of a living reader. The controls are `--death kill` and `--form blocking`.
"""

import signal
import time

from harness import services
from harness.cluster import Cluster, Verdict, finish, options, require, run

SERVICES = {
    "asyncio": """
import asyncio, sys, tidelock.aio
async def main():
    cluster = tidelock.aio.connect()
    if sys.argv[1] == "writer":
        await (await cluster.writer("gate/high")).submit("from the dead")
    else:
        taking = asyncio.create_task((await cluster.reader("tap/out")).take())
    await asyncio.sleep(1)
    print("waiting")
    await asyncio.sleep(1)
    raise RuntimeError("a bug in the service")
asyncio.run(main())
""",
    "blocking": """
import sys, threading, time, tidelock
cluster = tidelock.connect()
if sys.argv[1] == "writer":
    cluster.writer("gate/high").submit("from the dead")
else:
    threading.Thread(target=cluster.reader("tap/out").take, daemon=True).start()
time.sleep(1)
print("waiting")
time.sleep(1)
raise RuntimeError("a bug in the service")
""",
}


def case() -> Verdict:
    given = options(role=("writer", "reader"), death=("exception", "ctrl-c", "kill"), form=tuple(SERVICES))
    with Cluster(1, heap="512m") as c:
        c.deploy("gate", "(high, low, out) { prioritymerger(high, low, out) }")
        c.deploy("tap", "(in, out) { lossy(in, out) }")
        words = services.command(c, "python", SERVICES[given.form])
        service = services.start(c, words, given.role, preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL))
        require(services.hear(service) == "waiting", "the service did not start")
        if given.death != "exception":
            service.send_signal(signal.SIGINT if given.death == "ctrl-c" else signal.SIGKILL)
        finish(service, 20)
        time.sleep(2)
        if given.role == "writer":
            taken = c.take("gate/out", "living", 1, timeoutMs=1000)
            return taken.outcome == "refused", f"2 s after the writer's process ended, a take got {taken}"
        living = c.ask(0, "tap/out", 1, 3)
        time.sleep(0.5)
        c.put("tap/in", "writer", 1, "for the living").check()
        return living.result().ok, f"the only living reader waited while an item was put, and got {living.result()}"


if __name__ == "__main__":
    run(case)
