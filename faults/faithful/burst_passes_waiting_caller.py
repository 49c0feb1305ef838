#!/usr/bin/env python3
"""A caller gets the reply to each of its calls, of which "any number may be under way".

This is the manual's `echo`, with 10 places for each name. A caller makes 60 calls at once, and has takes waiting
for all the replies, so none may leave by `unclaimed`. With --way takes, 60 takes wait at a bare mailbox, and a
writer pipelines 60 items. Each is done five times, on a server that has warmed up. With --control there are 1,000
places."""

from harness import services
from harness.cluster import Cluster, Verdict, options, run

CALLS, ROUNDS = 60, 5
PROGRAM = f"""
import asyncio, sys, tidelock, tidelock.aio

async def echo(job):
    return job.value

async def calls(cluster, name):
    async with await cluster.worker("echo/work", "echo/result", echo, concurrency=100):
        caller = await cluster.caller("echo/ask", "echo/reply", name)
        await caller.call("warm")
        await asyncio.sleep(1)
        ends = await asyncio.gather(*(caller.call(n, timeout=5) for n in range({CALLS})), return_exceptions=True)
    return sum(not isinstance(end, Exception) for end in ends)

async def takes(cluster, name):
    reader, writer = await cluster.reader("echo/reply", name), await cluster.writer("echo/in")
    waiting = [asyncio.create_task(reader.take(6)) for _ in range({CALLS})]
    await asyncio.sleep(1)
    await asyncio.gather(*[await writer.submit(name) for _ in range({CALLS})])
    return sum(isinstance(end, tidelock.Completed) for end in await asyncio.gather(*waiting))

async def main():
    async with tidelock.aio.connect() as cluster:
        print(sum([await globals()[sys.argv[1]](cluster, f"acme-{{n}}") for n in range({ROUNDS})]))

asyncio.run(main())
"""


def case() -> Verdict:
    args = options(way=("calls", "takes"), control=False)
    places = 1000 if args.control else 10
    bodies = {
        "calls": f"""(ask, work, result, reply, unclaimed) {{
          stamp(ask, asked)
          jobs<"", "30s", 3, 100000>(asked, work, result, ended, ended)
          mailbox<"value.job.client", "1d", {places}>(ended, reply, unclaimed)
        }}""",
        "takes": f'(in, reply, unclaimed) {{ mailbox<"value", "1d", {places}>(in, reply, unclaimed) }}',
    }
    with Cluster(3, heap="400m") as c:
        c.deploy("echo", bodies[args.way])
        roomy = '(in, reply, unclaimed) { mailbox<"value", "1d", 1000000>(in, reply, unclaimed) }'
        c.deploy("warm", roomy, c.site_of(c.leader("echo")))
        c.cli("put", "warm/in", feed='"acme"\n' * 100_000).check()
        answered = int(services.execute(c, "python", PROGRAM, args.way).check().out)
        unclaimed = len(c.drain("echo/unclaimed")[0])
    sent = CALLS * ROUNDS
    return answered == sent, f"{answered} of {sent} replies came, and {unclaimed} left by `unclaimed`"


if __name__ == "__main__":
    run(case)
