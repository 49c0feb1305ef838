"""A connection's workers, in the user's program. They run the handlers, and leave all else to a keeper.

All but the keeper's listener belongs to one loop: the caller's, or else the network's.
"""

import asyncio
import copy
import itertools
import logging
import os
import subprocess
import sys
import threading
from collections.abc import Awaitable, Callable
from contextlib import suppress
from pathlib import Path
from typing import IO, Any

from tidelock._channel import Channel
from tidelock._errors import Code, TidelockError
from tidelock._keeper import Keeper
from tidelock._lease import Job, Lease
from tidelock._options import ClusterOptions
from tidelock._threads import NETWORK
from tidelock._values import Payload

MAX_CONCURRENCY = 8_192

# Runs the handler, and gives the report of what it returned or raised.
Attempt = Callable[[Lease], Awaitable[Payload]]

_RUN_KEEPER = "import sys; sys.path[:] = sys.argv[1:]; from tidelock._keeper import main; main()"
_pipes_to_keepers: set[IO[bytes]] = set()


def check_arguments(handler: object, concurrency: int) -> None:
    if not callable(handler):
        raise TypeError("the handler must be a function")
    if not (isinstance(concurrency, int) and 1 <= concurrency <= MAX_CONCURRENCY):
        raise ValueError(f"the concurrency must be from 1 to {MAX_CONCURRENCY}, not {concurrency}")


class RunningWorker:
    def __init__(self, attempt: Attempt, on_end: Callable[[], None] = lambda: None) -> None:
        self.attempt, self.on_end = attempt, on_end
        self.started, self.ended = asyncio.Event(), asyncio.Event()
        self.failure: BaseException | None = None
        # Until it is started, there is only itself to end.
        self.order: Callable[[str], None] = lambda _: self.end(None)

    async def wait(self) -> None:
        await self.ended.wait()
        if self.failure is not None:
            raise self.failure

    async def close(self) -> None:
        self.order("close")
        await self.ended.wait()

    def end(self, failure: BaseException | None) -> None:
        self.failure = failure
        self.on_end()
        self.ended.set()
        self.started.set()


class Workers:
    """It has a keeper for as long as it has a worker."""

    def __init__(self, options: ClusterOptions) -> None:
        self._options = options
        self._link: _KeeperLink | None = None
        self._closed = False

    async def start(self, worker: RunningWorker, work: str, result: str, concurrency: int) -> None:
        if self._closed:
            raise TidelockError(Code.CLOSED, "the connection is closed")
        if self._link is None or not self._link.workers:
            self._link = _KeeperLink(self._options)
        self._link.start(worker, work, result, concurrency)
        try:
            await worker.started.wait()
        except asyncio.CancelledError:
            worker.order("abandon")
            raise
        if worker.ended.is_set():
            await worker.wait()

    async def close(self) -> None:
        self._closed = True
        if self._link is not None:
            await asyncio.gather(*(worker.close() for worker in self._link.workers.values()))


class _KeeperLink:
    def __init__(self, options: ClusterOptions) -> None:
        self.workers: dict[int, RunningWorker] = {}
        self._options = options
        self._numbers = itertools.count()
        self._loop = asyncio.get_running_loop()
        # By their tickets.
        self._running: dict[str, Job] = {}
        self._tasks: set[asyncio.Task[None]] = set()
        self._channel, await_exit = _start_process() if _has_interpreter() else _start_thread()
        threading.Thread(target=self._listen, args=[await_exit], name="tidelock-keeper-link", daemon=True).start()

    def start(self, worker: RunningWorker, work: str, result: str, concurrency: int) -> None:
        number = next(self._numbers)
        self.workers[number] = worker
        worker.order = lambda order: self._channel.send(order, number)
        options = copy.copy(self._options)
        # A function cannot be sent, so any other stands for it.
        options.token = options.token if isinstance(options.token, str) else str
        self._channel.send("start", number, options, work, result, concurrency)
        self._spawn(self._abandon_with_loop(worker))

    async def _abandon_with_loop(self, worker: RunningWorker) -> None:
        """A loop that ends cancels its tasks, and so the handlers, whose jobs must then not be renewed."""
        try:
            await worker.ended.wait()
        except asyncio.CancelledError:
            worker.order("abandon")
            raise

    def _listen(self, await_exit: Callable[[], object]) -> None:
        self._channel.listen(self._hear)
        self._channel.close()
        await_exit()
        self._on_loop(self._end_all)

    def _hear(self, news: str, number: int, *details: Any) -> None:
        if news == "token":
            try:
                self._channel.send("answer", number, self._options.fetch_token())
            except BaseException as error:
                cause = error.message if isinstance(error, TidelockError) else "the token supplier failed"
                self._channel.send("answer", number, TidelockError(Code.UNAUTHENTICATED, cause))
        elif news == "log":
            logging.getLogger("tidelock").log(number, "%s", *details)
        else:
            self._on_loop(self._answer, news, number, *details)

    def _on_loop(self, work: Callable[..., None], *arguments: object) -> None:
        try:
            self._loop.call_soon_threadsafe(work, *arguments)
        except RuntimeError:
            self._channel.close()  # The loop is closed, so no handler can run any more.

    def _answer(self, news: str, number: int, *details: Any) -> None:
        """The keeper would renew a job for ever, if its question got no answer."""
        try:
            self._handle(news, number, *details)
        except Exception as error:
            if news not in ("attempt", "ping"):
                raise
            self._channel.send("answer", number, RuntimeError(type(error).__name__))

    def _handle(self, news: str, number: int, *details: Any) -> None:
        if news == "started":
            self.workers[number].started.set()
        elif news == "ping":
            self._channel.send("answer", number, None)
        elif news == "attempt":
            lease = Lease(Payload(details[1]))
            lease.job.cancelled = details[2]
            self._running[lease.job.ticket] = lease.job
            self._spawn(self._attempt(number, self.workers[details[0]], lease))
        elif news == "cancelled":
            if (job := self._running.get(details[0])) is not None:
                job.cancelled = True
        else:
            self.workers.pop(number).end(*details)
            if not self.workers:
                self._channel.close()

    async def _attempt(self, number: int, worker: RunningWorker, lease: Lease) -> None:
        try:
            report = await worker.attempt(lease)
        except Exception as error:
            report = lease.failure(error)
        finally:
            self._running.pop(lease.job.ticket, None)
        self._channel.send("answer", number, report.data)

    def _spawn(self, work: Awaitable[None]) -> None:
        task = asyncio.ensure_future(work)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)

    def _end_all(self) -> None:
        while self.workers:
            self.workers.popitem()[1].end(TidelockError(Code.INTERNAL, "the process that renews the leases has ended"))


def _has_interpreter() -> bool:
    """In a frozen or an embedded program, `sys.executable` would start that program again."""
    return not getattr(sys, "frozen", False) and Path(sys.executable or "").name.lower().startswith(("python", "pypy"))


def _start_process() -> tuple[Channel, Callable[[], object]]:
    command = [sys.executable, "-c", _RUN_KEEPER, *map(str, sys.path)]
    process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    assert process.stdin is not None and process.stdout is not None
    _pipes_to_keepers.add(orders := process.stdin)

    def await_exit() -> None:
        process.wait()
        _pipes_to_keepers.discard(orders)

    return Channel(process.stdout, orders), await_exit


def _start_thread() -> tuple[Channel, Callable[[], object]]:
    (orders_out, orders_in), (news_out, news_in) = os.pipe(), os.pipe()
    keeper = Keeper(Channel(open(orders_out, "rb"), open(news_in, "wb")))

    def serve() -> None:
        keeper.serve()
        NETWORK.start(keeper.close())

    threading.Thread(target=serve, name="tidelock-keeper", daemon=True).start()
    return Channel(open(news_out, "rb"), open(orders_in, "wb")), lambda: None


def _let_go_of_keepers() -> None:
    """A keeper learns of its program's death by the end of its pipe, which no forked child may hold open."""
    with open(os.devnull, "wb") as nothing:
        for pipe in _pipes_to_keepers:
            with suppress(ValueError):  # It is closed.
                os.dup2(nothing.fileno(), pipe.fileno(), inheritable=False)


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_let_go_of_keepers)
