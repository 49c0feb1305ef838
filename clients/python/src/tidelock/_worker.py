"""Takes the jobs of a `jobs` buffer for handlers that run elsewhere. It lives on a keeper's network loop.

Each of `concurrency` tasks takes a job, has it handled while it renews the lease, and reports. A worker keeps nothing
that matters: the buffer gives a job again if no report comes, and ignores a second. So a take is acknowledged at once,
and a session that ends is replaced.

A job whose lease ran out may have killed its worker, so it runs by itself, and only then is its attempt confirmed.
Meanwhile the worker takes nothing, and holds the other jobs that it has got.
"""

import asyncio
import time
from contextlib import suppress
from typing import Protocol, cast

from tidelock._answers import is_behind_rejection
from tidelock._errors import Code, OutcomeErasedError, TidelockError
from tidelock._lease import Lease
from tidelock._options import SessionOptions
from tidelock._partitions import Partitions
from tidelock._ports import Connection, new_call
from tidelock._ticker import TICK_SECONDS
from tidelock._values import Completed, Outcome, Payload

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


class _Reopening:
    """A session on one port, which is replaced under a new name when it ends."""

    session: Partitions

    def __init__(self, connection: Connection, port: str, puts: bool) -> None:
        self._connection, self._port, self._puts = connection, port, puts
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
                    await self.open()
                    self._retiring.add(retiring := asyncio.create_task(_retire(failed)))
                    retiring.add_done_callback(self._retiring.discard)
                except TidelockError as error:
                    self._failure = None if error.code in (Code.UNREACHABLE, Code.TOO_MANY) else error
        return self.session


async def _retire(failed: Partitions) -> None:
    """Its other partitions still answer what they have."""
    while failed.outstanding():
        await asyncio.sleep(TICK_SECONDS)
    await failed.close()


class WorkerTasks:
    def __init__(self, connection: Connection, work: str, result: str, handlers: Handlers) -> None:
        self._work = _Reopening(connection, work, puts=False)
        self._results = _Reopening(connection, result, puts=True)
        self._handlers = handlers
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

    async def run(self, concurrency: int) -> None:
        """Returns once it has been closed, and raises if it stopped by itself."""
        tasks = {asyncio.create_task(self._serve()) for _ in range(concurrency)}
        try:
            await self._closing.wait()
            self._work.session.cancel()
            self._busy_at = time.monotonic()
            while tasks and (self._running or time.monotonic() < self._busy_at + _CLOSE_SECONDS):
                _, tasks = await asyncio.wait(tasks, timeout=0.5)
        finally:
            self._closing.set()
            for task in tasks:
                task.cancel()
            await asyncio.gather(self._work.session.close(), self._results.session.close())
        if self._failure is not None:
            raise self._failure

    async def _serve(self) -> None:
        """One report may be on its way during the next job. More would pile up while their leases run out."""
        reports: list[asyncio.Task[None]] = []
        try:
            while lease := await self._take():
                if (report := await self._handle(lease)) is not None:
                    reports.append(asyncio.create_task(self._report(lease, report)))
                if len(reports) > 1:
                    await reports.pop(0)
            await asyncio.gather(*reports)
        except Exception as error:
            self._fail(error)
            await asyncio.gather(*reports)
        finally:
            for unfinished in reports:
                unfinished.cancel()

    def _fail(self, error: Exception) -> None:
        if not self._closing.is_set():
            self._failure = error
            self._closing.set()

    async def _take(self) -> Lease | None:
        """None once the worker is closing."""
        while not self._closing.is_set():
            if self._lapsed:
                await self._none_lapsed.wait()
                continue
            session = self._work.session
            if not session.is_open():
                await self._work.ready()
                continue
            outcome: asyncio.Future[Outcome] = asyncio.Future()
            call = new_call(outcome, None)
            try:
                session.take(call)
                told = await outcome
            except TidelockError:
                await asyncio.sleep(TICK_SECONDS)
                continue
            if isinstance(taken := session.claim(call, told), Completed):
                return _accept(session, taken)
        return None

    async def _handle(self, lease: Lease) -> Payload | None:
        renewing = asyncio.create_task(self._renew(lease))
        try:
            if lease.lapsed:
                return await self._attempt_alone(lease)
            while self._lapsed:
                await self._none_lapsed.wait()
            return await self._attempt(lease)
        finally:
            renewing.cancel()

    async def _attempt_alone(self, lease: Lease) -> Payload | None:
        """A worker that closes leaves the job to others, which costs it no try."""
        self._lapsed += 1
        if self._lapsed == 1:
            self._none_lapsed.clear()
            self._work.session.cancel()
        try:
            async with self._sole_turn:
                while self._running:
                    await self._none_running.wait()
                await self._handlers.hear()
                if self._closing.is_set():
                    return None
                await self._extend(lease, lease.confirmation())
                return await self._attempt(lease)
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

    async def _report(self, lease: Lease, report: Payload) -> None:
        try:
            if (refusal := await self._put(report)) is not None:
                await self._put(lease.error(f"the report was refused: {refusal}"))
        except TidelockError as error:
            self._fail(error)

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


def _accept(partitions: Partitions, taken: Completed) -> Lease:
    session = partitions.get(taken.partition)
    try:
        lease = Lease(taken.item)
    except (ValueError, RecursionError):
        advice = f"To get back what was taken, run: tidelock collect {session.port} --client {session.options.client}"
        raise TidelockError(Code.BAD_REQUEST, f"{session.port} is not the work of a jobs buffer. {advice}") from None
    with session.lock:
        session.release([taken.seq])
    return lease
