"""python_driver.py blocking|asyncio: carries out the suite's commands with the Python client. See ../driver.py."""

import asyncio
import inspect
import json
import signal
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from itertools import cycle, islice
from pathlib import Path
from typing import Any

import tidelock
import tidelock.aio
from tidelock import Completed, NoReplyError, Outcome, Payload, TidelockError
from tidelock._threads import LOCK

Json = dict[str, Any]


async def result_of(returned: Any) -> Any:
    """The two clients have the same calls, so the driver only has to await what the asyncio one returns."""
    return await returned if inspect.isawaitable(returned) else returned


def to_value(value: Json) -> object:
    return bytes.fromhex(value["hex"]) if "hex" in value else Payload.json(value["json"])


def describe(outcome: Outcome | Payload) -> Json:
    if isinstance(outcome, Payload):
        return {"reply": outcome.text()}
    described: Json = {"outcome": type(outcome).__name__.lower(), "seq": outcome.seq}
    if outcome.partition:
        described["partition"] = outcome.partition
    if not isinstance(outcome, Completed):
        return {**described, "reason": outcome.reason}
    described["step"] = outcome.step_id
    if outcome.value is not None:
        described["value"] = {"hex": outcome.item.data.hex()} if outcome.item.opaque else {"json": outcome.item.text()}
    return described


def failure(error: Exception) -> Json:
    if isinstance(error, NoReplyError):
        return {"error": "NO_REPLY", "message": str(error)}
    return {"error": error.code.name if isinstance(error, TidelockError) else "ARGUMENT", "message": str(error)}


def _timeout(command: Json) -> float | None:
    return float(command["timeoutMs"]) / 1000 if "timeoutMs" in command else None


class Driver:
    def __init__(self, blocking: bool) -> None:
        self.blocking = blocking
        self.cluster: Any = None
        self.sessions: dict[str, Any] = {}
        self.started: list[Any] = []
        self.threads = ThreadPoolExecutor(32)

    async def connect(self, command: Json) -> None:
        # What an earlier test left unsaved is no concern of this one.
        with suppress(TidelockError):
            await self.disconnect(command)
        self.cluster = (tidelock.connect if self.blocking else tidelock.aio.connect)(
            command["cluster"],
            authority=command["authority"],
            token=Path(command["tokenFile"]).read_text if "tokenFile" in command else command["token"],
            connect_timeout=command["connectTimeoutMs"] / 1000,
        )

    async def disconnect(self, _: Json) -> None:
        if self.cluster is not None:
            await result_of(self.cluster.close())

    async def seek(self, command: Json) -> list[Json]:
        assert self.cluster is not None
        seeking = self.cluster.seek(command["port"], command["client"], command["to"], where=command.get("where", ""))
        return [{"offset": position.offset} for position in await result_of(seeking)]

    async def forget(self, command: Json) -> Json:
        assert self.cluster is not None
        return {"known": await result_of(self.cluster.forget(command["port"], command["client"]))}

    async def open(self, command: Json) -> Json:
        opening = getattr(self.cluster, command["kind"])(
            command["port"],
            command.get("client"),
            starting_at=command.get("startingAt"),
            window=command.get("window", 32_768),
            keep_outcomes=command.get("keepOutcomes", False),
            partitions=command.get("partitions"),
        )
        session = self.sessions[command["session"]] = await result_of(opening)
        if len(session.partition_indexes) > 1:
            return {"client": session.client}
        return {
            "client": session.client,
            "nextSeq": session.next_seq,
            "doneAtOpen": session.done_at_open,
            "nextSeqAtOpen": session.next_seq_at_open,
        }

    async def openEach(self, command: Json) -> list[list[int]]:
        def open_at(index: int) -> Any:
            return self.cluster.reader(command["port"], command["client"], partitions=[index])

        if self.blocking:
            return [each.partition_indexes for each in self.threads.map(open_at, command["partitions"])]
        return [each.partition_indexes for each in await asyncio.gather(*map(open_at, command["partitions"]))]

    async def caller(self, command: Json) -> None:
        opening = self.cluster.caller(command["ask"], command["reply"], command["client"])
        self.sessions[command["session"]] = await result_of(opening)

    async def ask(self, command: Json) -> None:
        caller = self.sessions[command["session"]]
        self._start(partial(caller.call, timeout=_timeout(command)), to_value(command["value"]))

    async def put(self, command: Json) -> Json:
        return await self._timed_call(command, "put", to_value(command["value"]))

    async def take(self, command: Json) -> Json:
        return await self._timed_call(command, "take")

    async def where(self, command: Json) -> Json:
        return {"partition": self.sessions[command["session"]].partition_of(to_value(command["value"]))}

    async def fetch(self, command: Json) -> Json:
        reader = self.sessions[command["session"]]
        if isinstance(taken := await result_of(reader.take(_timeout(command))), Completed):
            reader.acknowledge(taken)
        return describe(taken)

    async def repeat(self, command: Json) -> Json:
        return await self._timed_call(command, "repeat", command["seq"])

    async def kept(self, command: Json) -> list[Json]:
        return [describe(outcome) for outcome in await result_of(self.sessions[command["session"]].kept_outcomes())]

    async def submit(self, command: Json) -> None:
        writer = self.sessions[command["session"]]
        self.started += [await result_of(writer.submit(to_value(value))) for value in command["values"]]

    async def enqueue(self, command: Json) -> None:
        writer = self.sessions[command["session"]]
        self._start(writer.put, to_value(command["value"]))
        while not writer._partitions.only().putters.backlog:
            await asyncio.sleep(0.001)

    async def takes(self, command: Json) -> None:
        timeout = _timeout(command)
        reader = self.sessions[command["session"]]

        def waiting() -> set[object]:
            with LOCK:
                return set((reader._partitions.gathering or reader._partitions.only().takers)._waiting)

        for _ in range(command["count"]):
            earlier = waiting()
            self._start(reader.take, timeout)
            while not (self.started[-1].done() or waiting() - earlier):
                await asyncio.sleep(0.001)

    async def abandon(self, command: Json) -> None:
        def give_up(*_: object) -> None:
            raise asyncio.TimeoutError

        reader = self.sessions[command["session"]]
        with suppress(asyncio.TimeoutError):
            if self.blocking:
                signal.signal(signal.SIGALRM, give_up)
                signal.setitimer(signal.ITIMER_REAL, 0.2)
            await asyncio.wait_for(result_of(reader.take()), 0.05)

    async def outcomes(self, _: Json) -> list[Json]:
        started, self.started = self.started, []
        described = []
        for future in started:
            try:
                described.append(describe(future.result() if self.blocking else await future))
            except (TidelockError, NoReplyError) as error:
                described.append(failure(error))
        return described

    async def consume(self, command: Json) -> list[Json]:
        taken: list[Completed] = []
        await self._iterate(command, taken.append)
        return [describe(outcome) for outcome in taken]

    async def acknowledge(self, command: Json) -> None:
        self.sessions[command["session"]].acknowledge(command["seq"])

    async def cancel(self, command: Json) -> None:
        self.sessions[command["session"]].cancel()

    async def save(self, command: Json) -> None:
        await result_of(self.sessions[command["session"]].save_done())

    async def receipt(self, command: Json) -> Json:
        return {"saved": await result_of(self.sessions[command["session"]].receipt())}

    async def close(self, command: Json) -> None:
        await result_of(self.sessions[command["session"]].close())

    async def flood(self, command: Json) -> None:
        writer, values = self.sessions[command["session"]], cycle(map(to_value, command["values"]))
        for value in islice(values, command["count"] - 1):
            started = writer.submit(value)
            if not self.blocking:
                await started
        assert isinstance(await result_of(writer.put(next(values))), Completed)

    async def drain(self, command: Json) -> None:
        known = {value["json"].encode() for value in command["values"]}

        def check(taken: Completed) -> None:
            assert taken.item.data in known

        await self._iterate(command, check)

    async def clock(self, _: Json) -> Json:
        return {"cpuSeconds": time.process_time()}

    def _start(self, call: Callable[[Any], Any], argument: object) -> None:
        if self.blocking:
            self.started.append(self.threads.submit(call, argument))
        else:
            self.started.append(asyncio.create_task(call(argument)))

    async def _timed_call(self, command: Json, method: str, *arguments: object) -> Json:
        timeout = _timeout(command)
        return describe(await result_of(getattr(self.sessions[command["session"]], method)(*arguments, timeout)))

    async def _iterate(self, command: Json, handle: Callable[[Completed], None]) -> None:
        reader = self.sessions[command["session"]]
        for _ in range(command["count"]):
            taken = next(reader) if self.blocking else await anext(reader)
            handle(taken)
            reader.acknowledge(taken)


async def main() -> None:
    driver = Driver(sys.argv[1] == "blocking")
    while line := await asyncio.to_thread(sys.stdin.buffer.readline):
        command = json.loads(line)
        try:
            reply = await getattr(driver, command["do"])(command)
        except (TidelockError, ValueError) as error:
            reply = failure(error)
        print(json.dumps({} if reply is None else reply), flush=True)
    await driver.disconnect({})


asyncio.run(main())
