"""Puts and takes through the Python library, as features/libraries.py tells it."""

import asyncio
import json
import sys
from contextlib import suppress
from typing import Any

import tidelock.aio  # type: ignore[import]


async def main() -> None:
    commands = asyncio.StreamReader(limit=1 << 26)
    await asyncio.get_running_loop().connect_read_pipe(lambda: asyncio.StreamReaderProtocol(commands), sys.stdin)
    sessions: dict[tuple[str, str], Any] = {}

    async def obey(number: str, verb: str, port: str, client: str, *rest: str) -> None:
        if verb == "close":
            with suppress(tidelock.TidelockError):  # In an outage, `done` may not be saved.
                await sessions.pop((port, client)).close()
            outcomes = []
        else:
            while (port, client) not in sessions:
                try:
                    sessions[port, client] = await (cluster.writer if verb == "put" else cluster.reader)(port, client)
                except tidelock.TidelockError as error:
                    if error.code != tidelock.Code.UNREACHABLE:
                        raise
            session = sessions[port, client]
            if verb == "put":
                outcomes = await asyncio.gather(*[await session.submit(json.loads(text)) for text in rest])
            else:
                outcomes = await asyncio.gather(*(session.take(1) for _ in range(int(rest[0]))))
        for outcome in outcomes:
            if isinstance(outcome, tidelock.Completed):
                item = outcome.item.text() if verb == "take" else ""
                print(number, "completed", outcome.partition, outcome.seq, outcome.step_id, item, sep="\t")
                if verb == "take":
                    session.acknowledge(outcome)
            elif isinstance(outcome, tidelock.Refused):
                print(number, "refused", outcome.partition, outcome.seq, "", outcome.reason, sep="\t")
        print(number, "end", sep="\t", flush=True)

    async with tidelock.aio.connect() as cluster, asyncio.TaskGroup() as group:
        while line := await commands.readline():
            group.create_task(obey(*line.decode().rstrip("\n").split("\t")))


asyncio.run(main())
