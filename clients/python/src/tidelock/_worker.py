"""Takes the jobs of a `jobs` buffer for handlers that run elsewhere. It lives on a keeper's network loop.

It has a take for each idle handler. Each job's task has it handled while it renews the lease, and reports. A worker
keeps nothing that matters: the buffer gives a job again if no report comes, and ignores a second. So a take is
acknowledged at once, and a session that ends is replaced.

A job whose lease ran out may have killed its worker, so it runs by itself, and only then is its attempt confirmed.
Meanwhile the worker takes nothing, and holds the other jobs that it has got. It also holds, and renews, those that
partitions give in surplus. Whatever waits for one partition holds up only that partition's jobs.
"""

import asyncio
import time
from collections import Counter
from collections.abc import AsyncIterator, Callable, Coroutine
from contextlib import asynccontextmanager, suppress
from functools import partial
from typing import Protocol, cast

from tidelock._answers import is_behind_rejection
from tidelock._errors import Code, OutcomeErasedError, TidelockError
from tidelock._lease import Lease
from tidelock._options import SessionOptions
from tidelock._partitions import Partitions
from tidelock._ports import Connection, new_call
from tidelock._threads import LOCK
from tidelock._ticker import TICK_SECONDS
from tidelock._values import Completed, Outcome, Payload
from tidelock._window import GRACE_SECONDS

_CLOSE_SECONDS = 5
# Why the renewal of a cancelled job is refused.
_CANCELLED = "cancelled"


class Handlers(Protocol):
    async def attempt(self, lease: Lease) -> Payload:
        """Runs a handler, and gives the report of what it returned or raised."""

    async def hear(self) -> None:
        """Returns once they have shown that they could begin one."""

    def tell_cancelled(self, lease: Lease) -> None:
        """Lets its handler know, if that runs."""

    async def renew_token(self) -> bool:
        """Returns whether their program has a function for tokens, once that has given another."""


class _Reopening:
    """A session on one port, which is replaced under a new name when it ends."""

    session: Partitions

    def __init__(self, connection: Connection, port: str, puts: bool, handlers: Handlers) -> None:
        self._connection, self._port, self._puts, self._handlers = connection, port, puts, handlers
        self._turn = asyncio.Lock()
        self._failure: TidelockError | None = None
        self._retiring: set[asyncio.Task[None]] = set()

    async def open(self) -> None:
        options = SessionOptions.for_worker()
        self.session = await self._connection.open(self._port, options, self._puts, asyncio.get_running_loop())

    async def ready(self) -> Partitions:
        """Raises if trying again cannot help."""
        async with self._turn:
            while not self.session.is_open():
                if self._failure is not None:
                    raise TidelockError(self._failure.code, self._failure.message)
                await asyncio.sleep(TICK_SECONDS)
                try:
                    failed = self.session
                    await self._open_again()
                    self._retiring.add(retiring := asyncio.create_task(_retire(failed)))
                    retiring.add_done_callback(self._retiring.discard)
                except TidelockError as error:
                    self._failure = None if error.code in (Code.UNREACHABLE, Code.TOO_MANY) else error
        return self.session

    async def _open_again(self) -> None:
        """A token that has expired while the program was busy says nothing of the next."""
        try:
            await self.open()
        except TidelockError as error:
            if not (error.code is Code.UNAUTHENTICATED and await self._handlers.renew_token()):
                raise
            await self.open()


async def _retire(failed: Partitions) -> None:
    """Its other partitions still answer what they have."""
    while failed.outstanding():
        await asyncio.sleep(TICK_SECONDS)
    await failed.close()


class WorkerTasks:
    def __init__(self, connection: Connection, work: str, result: str, concurrency: int, handlers: Handlers) -> None:
        self._work = _Reopening(connection, work, False, handlers)
        self._results = _Reopening(connection, result, True, handlers)
        self._handlers = handlers
        self._concurrency = concurrency
        self._idle_handlers = asyncio.Semaphore(concurrency)
        self._tasks: set[asyncio.Task[None]] = set()
        self._prepared: Partitions | None = None
        # Its takes that are out, and its jobs that have a handler or wait for one.
        self._takes = self._held = 0
        # Each job's partition, from its take until its report is answered.
        self._unfinished = Counter[int]()
        self._closing = asyncio.Event()
        self._failure: Exception | None = None
        self._running = self._lapsed = 0
        self._none_running = asyncio.Event()
        self._none_lapsed = asyncio.Event()
        self._sole_turn = asyncio.Lock()
        self._busy_at = 0.0

    async def open(self) -> None:
        await self._results.open()
        try:
            await self._work.open()
        except BaseException:
            for session in self._results.session.sessions.values():
                session.start_closing()
            raise

    def close(self) -> None:
        self._closing.set()

    def drop_takes(self) -> None:
        """It takes again, under a new name, once its loop has gone on."""
        if hasattr(self._work, "session"):
            self._work.session.end(TidelockError(Code.CLOSED, "the worker's program is stopped"))

    async def run(self, on_start: Callable[[], None]) -> None:
        """Returns once it has been closed, and raises if it stopped by itself."""
        try:
            self._top_up()
            await self._await_receipt()
            on_start()
            await self._closing.wait()
            self._work.session.cancel()
            self._busy_at = time.monotonic()
            while self._tasks and (self._running or time.monotonic() < self._busy_at + _CLOSE_SECONDS):
                await asyncio.wait(self._tasks, timeout=0.5)
        finally:
            self._closing.set()
            for task in self._tasks:
                task.cancel()
            await asyncio.gather(self._work.session.close(), self._results.session.close())
        if self._failure is not None:
            raise self._failure

    async def _await_receipt(self) -> None:
        """Of its first takes, for as long as an opening may take. They tell of any error themselves."""
        await asyncio.sleep(0)
        work, saved = self._work.session, asyncio.Future[bool]()
        work.receipt(saved)
        with suppress(TidelockError, asyncio.TimeoutError):
            await asyncio.wait_for(saved, next(iter(work.sessions.values())).servers.options.connect_timeout)

    def _spawn(self, work: Coroutine[None, None, None]) -> None:
        task = asyncio.create_task(work)
        self._tasks.add(task)
        task.add_done_callback(self._reap)

    def _reap(self, task: asyncio.Task[None]) -> None:
        self._tasks.discard(task)
        if not task.cancelled() and isinstance(error := task.exception(), Exception):
            self._fail(error)
        self._top_up()

    def _fail(self, error: Exception) -> None:
        if not self._closing.is_set():
            self._failure = error
            self._closing.set()

    def _top_up(self) -> None:
        if self._closing.is_set() or self._lapsed:
            return
        room = self._concurrency - self._held
        if self._work.session.gathering is None:
            room = min(room, self._room_beside(self._unfinished.total()))
        while self._takes < room:
            self._takes += 1
            self._spawn(self._take())

    def _room_beside(self, unfinished_jobs: int) -> int:
        """Each handler's last report may be on its way during its next job. More would pile up as their leases end."""
        return 2 * self._concurrency - unfinished_jobs

    async def _take(self) -> None:
        try:
            session = self._work.session
            if not session.is_open():
                await self._work.ready()
            elif not (self._closing.is_set() or self._lapsed):
                await self._take_at(session)
        finally:
            self._takes -= 1

    async def _take_at(self, session: Partitions) -> None:
        if session.gathering is not None and self._prepared is not session:
            self._prepared = session
            session.gathering.serve_worker(
                partial(self._accept, session), lambda partition: self._room_beside(self._unfinished[partition])
            )
        outcome: asyncio.Future[Outcome] = asyncio.Future()
        call = new_call(outcome, None)
        try:
            session.take(call)
            told = await outcome
        except TidelockError:
            await asyncio.sleep(TICK_SECONDS)
            return
        if isinstance(taken := session.claim(call, told), Completed):
            self._accept(session, taken)

    def _accept(self, partitions: Partitions, taken: Completed) -> None:
        session = partitions.get(taken.partition)
        try:
            lease = Lease(taken.item)
        except (ValueError, RecursionError):
            command = f"tidelock collect {session.port} --client {session.options.client}"
            cause = f"{session.port} is not the work of a jobs buffer. To get back what was taken, run: {command}"
            self._fail(TidelockError(Code.BAD_REQUEST, cause))
            return
        with LOCK:
            session.release([taken.seq])
        self._held += 1
        self._unfinished[taken.partition] += 1
        self._spawn(self._serve(lease, taken.partition))

    async def _serve(self, lease: Lease, partition: int) -> None:
        try:
            renewing = asyncio.create_task(self._renew(lease))
            try:
                report = await (self._handle_lapsed(lease) if lease.lapsed else self._handle(lease))
            finally:
                renewing.cancel()
                self._held -= 1
            self._top_up()
            if report is not None and (refusal := await self._put(report)) is not None:
                await self._put(lease.error(f"the report was refused: {refusal}"))
        finally:
            was_full = self._room_beside(self._unfinished[partition]) <= self._concurrency
            self._unfinished[partition] -= 1
            if was_full and (gathering := self._work.session.gathering) is not None:
                with LOCK:
                    gathering.place_takes()

    async def _handle(self, lease: Lease) -> Payload:
        async with self._idle_handlers:
            while self._lapsed:
                await self._none_lapsed.wait()
            return await self._attempt(lease)

    async def _handle_lapsed(self, lease: Lease) -> Payload | None:
        """A worker that closes leaves the job to others, which costs it no try until it is confirmed."""
        async with self._alone():
            await self._handlers.hear()
            if self._closing.is_set():
                return None
            confirming = asyncio.create_task(self._extend(lease, lease.confirmation()))
            try:
                await asyncio.wait([confirming], timeout=GRACE_SECONDS if self._work.session.gathering else None)
            except asyncio.CancelledError:
                confirming.cancel()
                raise
            if confirming.done():
                confirming.result()
                return await self._attempt(lease)
        # It stands aside until its partition answers.
        self._held -= 1
        try:
            self._top_up()
            await confirming
        finally:
            self._held += 1
        async with self._alone():
            return await self._attempt(lease)

    @asynccontextmanager
    async def _alone(self) -> AsyncIterator[None]:
        self._lapsed += 1
        if self._lapsed == 1:
            self._none_lapsed.clear()
            self._work.session.cancel()
        try:
            async with self._sole_turn:
                while self._running:
                    await self._none_running.wait()
                yield
        finally:
            self._lapsed -= 1
            if not self._lapsed:
                self._none_lapsed.set()

    async def _attempt(self, lease: Lease) -> Payload:
        self._running += 1
        self._none_running.clear()
        try:
            return await self._handlers.attempt(lease)
        finally:
            self._running -= 1
            if not self._running:
                self._none_running.set()
            self._busy_at = time.monotonic()

    async def _renew(self, lease: Lease) -> None:
        due = time.monotonic() + lease.renewal_seconds
        with suppress(TidelockError):  # The job's report meets the same error.
            while not lease.job.cancelled:
                await asyncio.sleep(due - time.monotonic())
                due = time.monotonic() + lease.renewal_seconds
                await self._extend(lease, lease.renewal())

    async def _extend(self, lease: Lease, extension: Payload) -> None:
        if await self._put(extension) == _CANCELLED:
            lease.job.cancelled = True
            self._handlers.tell_cancelled(lease)

    async def _put(self, report: Payload) -> str | None:
        """Returns why the cluster did not take it."""
        while True:
            session = (await self._results.ready()).route(report, report)
            outcome: asyncio.Future[Outcome] = asyncio.Future()
            try:
                if (admission := session.put(report, new_call(outcome, None), asyncio.Future)) is not None:
                    await cast("asyncio.Future[None]", admission)
                told = await outcome
                return None if isinstance(told, Completed) else told.reason
            except OutcomeErasedError:
                return None  # Under the next name, it could be put a second time.
            except TidelockError as error:
                if error.code in (Code.BAD_REQUEST, Code.TOO_LARGE) and not is_behind_rejection(error):
                    return error.message
                await asyncio.sleep(TICK_SECONDS)
