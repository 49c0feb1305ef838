#!/usr/bin/env python3
"""On a healthy cluster, the asyncio client's `close()` saves `done`, also while `asyncio.run` is shutting down.

A worker task reads inside `async with connect()`, and acknowledges five items. Then `main` returns, or with `--end
sigterm` a signal handler calls `sys.exit`. Either way `asyncio.run` cancels the worker, whose `async with` closes the
connection. The name's next reader must get none of the five again. With `--end cancel`, `main` cancels the worker.
"""

from harness import services
from harness.cluster import Cluster, Verdict, options, require, run, say

SERVICE = """
import asyncio, os, signal, sys, time, tidelock.aio
signal.signal(signal.SIGTERM, lambda *_: sys.exit())
async def work(finished):
    cluster = tidelock.aio.connect()
    try:
        async with cluster:
            reader = await cluster.reader(sys.argv[1], "billing")
            async for taken in reader:
                reader.acknowledge(taken.seq)
                if taken.seq == 5:
                    began = time.monotonic()
                    finished.set()
    except asyncio.CancelledError:
        print(f"close returned after {time.monotonic() - began:.1f} s")
async def main():
    worker = asyncio.create_task(work(finished := asyncio.Event()))
    await finished.wait()
    if sys.argv[2] == "sigterm":
        asyncio.get_running_loop().call_soon(os.kill, os.getpid(), signal.SIGTERM)
        await worker
    elif sys.argv[2] == "cancel":
        worker.cancel()
        await worker
asyncio.run(main())
"""


def case() -> Verdict:
    given = options(end=("return", "sigterm", "cancel"))
    with Cluster(1, heap="512m") as c:
        queue = c.queue_on(0)
        for number in range(1, 6):
            c.put(f"{queue}/in", "writer", number, number).check()
        ended = services.execute(c, "python", SERVICE, f"{queue}/out", given.end, seconds=30)
        require("close returned" in ended.out, ended)
        say(ended.out.strip())
        again = c.cli("take", f"{queue}/out", "--client", "billing", "--follow", "--timeout", "1s").check().out.split()
        return not again, f"5 items were acknowledged before the close, and the next reader got {again}"


if __name__ == "__main__":
    run(case)
