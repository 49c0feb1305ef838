#!/usr/bin/env python3
"""A rejected value fails the puts behind it (docs/clients.md), and not those before it.

A named asyncio writer with a window of 4 gathers ten puts, of which the ninth is too large. The first eight must
complete, and the tenth must fail. With `--control` all fit the window.
"""

from harness.cluster import QUEUE, Cluster, Verdict, finish, options, run, say
from harness.services import command, start

SERVICE = """
import asyncio, sys, tidelock.aio
async def main(window):
    async with tidelock.aio.connect() as cluster:
        writer = await cluster.writer("q/in", "import", window=int(window))
        records = ["x" * (3 << 20) if n == 9 else n for n in range(1, 11)]
        for n, told in enumerate(await asyncio.gather(*map(writer.put, records), return_exceptions=True), 1):
            print(n, told)
asyncio.run(main(sys.argv[1]))
"""


def case() -> Verdict:
    args = options(control=False)
    with Cluster(1, heap="256m") as c:
        c.deploy("q", QUEUE)
        say(finish(start(c, command(c, "python", SERVICE), 100 if args.control else 4), 30).check().out)
        items = c.drain("q/out")[0]
    return items == list(range(1, 9)), f"the ninth record is too large, and the queue got {items}"


run(case)
