"""Ends an event loop that has many sessions, closed or not, and goes on without the loop."""

import asyncio
import gc
import sys

import tidelock.aio


async def use(port: str, sessions: int, close: bool) -> None:
    connection = tidelock.aio.connect()
    writers = await asyncio.gather(*(connection.writer(port) for _ in range(sessions)))
    await writers[0].put("a")
    if close:
        await connection.close()


for closing in (True, False):
    asyncio.run(use(sys.argv[1], 500, closing))
    gc.collect()
asyncio.run(use(sys.argv[1], 1, True))
