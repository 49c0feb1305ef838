"""The Python library's client of benchmarks/booking, which says what it does: library.py REQUESTS RATE"""

import asyncio
import json
import sys
import time
from pathlib import Path

import tidelock.aio


async def main() -> None:
    requests = [json.loads(line) for line in Path(sys.argv[1]).read_text().splitlines()]
    rate = int(sys.argv[2])
    async with tidelock.aio.connect() as cluster:
        pools = [await cluster.writer(f"booking/add[{pool}]") for pool in (1, 2, 3)]
        ask = await cluster.writer("booking/ask")
        reader = await cluster.reader("booking/booked", "reader")
        start = time.monotonic()

        async def send() -> None:
            for number, request in enumerate(requests):
                if (early := start + number / rate - time.monotonic()) > 0:
                    await asyncio.sleep(early)
                await ask.submit(request)

        sending = asyncio.create_task(send())
        lines = []
        async for taken in reader:
            lines.append(f"{round((time.monotonic() - start) * 1e6)} {taken.item.text()}")
            for pool, resource in zip(pools, taken.item.parse()[1:], strict=True):
                await pool.submit(resource | {"use": resource["use"] + 1})
            reader.acknowledge(taken)
            if len(lines) == len(requests):
                break
        await sending
        print("\n".join(lines))


asyncio.run(main())
