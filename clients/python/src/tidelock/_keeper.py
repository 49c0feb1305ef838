"""A process that takes jobs, renews their leases and reports for one connection's workers.

Only their handlers run in the user's program, where any of them can keep the interpreter's lock for longer than a
lease. So the keeper's loop never waits for that program, and ends with it.
"""

import asyncio
import itertools
import logging
import os
import signal
import sys
import time
from concurrent.futures import Future
from contextlib import suppress
from pathlib import Path
from typing import Any

from tidelock._channel import Channel
from tidelock._errors import TidelockError
from tidelock._lease import Lease
from tidelock._options import ClusterOptions
from tidelock._ports import Connection
from tidelock._threads import NETWORK
from tidelock._values import Payload
from tidelock._worker import WorkerTasks

_LOOK_SECONDS = 0.1
_TOKEN_SECONDS = 1


class Keeper:
    def __init__(self, channel: Channel) -> None:
        self._channel = channel
        self._numbers = itertools.count()
        self._unanswered: dict[int, Future[Any]] = {}
        self._connection: Connection | None = None
        # The latest that the program's function has given, if it has one.
        self._token = ""
        self._refreshing: asyncio.Task[None] | None = None
        self._workers: dict[int, tuple[WorkerTasks, asyncio.Task[None]]] = {}

    def serve(self) -> None:
        """Returns when the program has no more workers, or has died."""
        self._channel.listen(self._hear)

    async def close(self) -> None:
        if self._refreshing is not None:
            self._refreshing.cancel()
        if self._connection is not None:
            await self._connection.close()
        self._channel.close()

    def ask(self, question: str, *details: object) -> Future[Any]:
        number = next(self._numbers)
        answer = self._unanswered[number] = Future[Any]()
        answer.set_running_or_notify_cancel()
        self._channel.send(question, number, *details)
        return answer

    def tell(self, news: str, worker: int, *details: object) -> None:
        self._channel.send(news, worker, *details)

    async def renew_token(self) -> bool:
        """Returns whether the program has a function for that, once it has answered. Raises if the function does."""
        if self._refreshing is not None:
            self._token = await asyncio.wrap_future(self.ask("token"))
        return self._refreshing is not None

    async def _refresh_token(self) -> None:
        """A new stream may be needed while the program is busy, and then has the last token from before."""
        while True:
            await asyncio.sleep(_TOKEN_SECONDS)
            with suppress(TidelockError):
                await self.renew_token()

    async def stand_still_with(self, program_status: Path) -> None:
        """A program that is stopped, as by SIGSTOP, must lose its jobs. Only Linux tells. A terminal stops both."""
        with suppress(OSError):
            while True:
                await asyncio.sleep(_LOOK_SECONDS)
                while program_status.read_bytes().rpartition(b") ")[2][:1] in (b"T", b"t"):
                    # gRPC's own threads would keep their connections alive for ever.
                    for worker, _ in self._workers.values():
                        worker.drop_takes()
                    time.sleep(_LOOK_SECONDS)

    def _hear(self, order: str, number: int, *details: Any) -> None:
        if order == "answer":
            answer = self._unanswered.pop(number)
            (answer.set_exception if isinstance(details[0], Exception) else answer.set_result)(details[0])
        else:
            NETWORK.start(self._obey(order, number, *details))

    async def _obey(self, order: str, number: int, *details: Any) -> None:
        if order == "start":
            self._start(number, *details)
        elif number in self._workers:
            worker, task = self._workers[number]
            worker.close() if order == "close" else task.cancel()

    def _start(self, number: int, options: ClusterOptions, work: str, result: str, concurrency: int) -> None:
        if self._connection is None:
            if not isinstance(options.token, str):
                options.token = lambda: self._token
                self._refreshing = asyncio.create_task(self._refresh_token())
            self._connection = Connection(options)
        worker = WorkerTasks(self._connection, work, result, concurrency, _FarHandlers(self, number))

        async def run() -> None:
            await self.renew_token()
            await worker.open()
            await worker.run(lambda: self._channel.send("started", number))

        def tell_end(task: asyncio.Task[None]) -> None:
            del self._workers[number]
            self._channel.send("ended", number, None if task.cancelled() else task.exception())

        self._workers[number] = worker, asyncio.create_task(run())
        self._workers[number][1].add_done_callback(tell_end)


class _FarHandlers:
    def __init__(self, keeper: Keeper, worker: int) -> None:
        self._keeper, self._worker = keeper, worker

    async def attempt(self, lease: Lease) -> Payload:
        report = self._keeper.ask("attempt", self._worker, lease.job.item.data, lease.job.cancelled)
        try:
            return Payload(await asyncio.wrap_future(report))
        except Exception as error:
            return lease.failure(error)

    async def renew_token(self) -> bool:
        return await self._keeper.renew_token()

    def tell_cancelled(self, lease: Lease) -> None:
        self._keeper.tell("cancelled", self._worker, lease.job.ticket)

    async def hear(self) -> None:
        await asyncio.wrap_future(self._keeper.ask("ping", self._worker))


class _LogToProgram(logging.Handler):
    def __init__(self, channel: Channel) -> None:
        super().__init__()
        self._channel = channel

    def emit(self, record: logging.LogRecord) -> None:
        self._channel.send("log", record.levelno, record.getMessage())


def main() -> None:
    # These reach a whole process group, and the program may take its time over its last jobs.
    for polite in (signal.SIGINT, signal.SIGTERM):
        signal.signal(polite, signal.SIG_IGN)
    channel = Channel(sys.stdin.buffer, os.fdopen(os.dup(1), "wb"))
    os.dup2(2, 1)
    log = logging.getLogger("tidelock")
    log.addHandler(_LogToProgram(channel))
    log.setLevel(logging.DEBUG)
    keeper = Keeper(channel)
    NETWORK.start(keeper.stand_still_with(Path(f"/proc/{os.getppid()}/stat")))
    keeper.serve()
    # If the program has died, no job may be taken or renewed for it while sessions close.
    os._exit(0)
