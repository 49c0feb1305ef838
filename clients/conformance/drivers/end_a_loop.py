"""Closes a connection that has many sessions just as its event loop ends, and goes on without the loop."""

import asyncio
import gc
import sys

import tidelock.aio


async def open_and_close(port: str) -> None:
    async with tidelock.aio.connect() as connection:
        await asyncio.gather(*(connection.writer(port, f"w{number}") for number in range(1_000)))


asyncio.run(open_and_close(sys.argv[1]))
gc.collect()
