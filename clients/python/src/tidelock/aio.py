"""The client for asyncio. Use a connection and its sessions from one event loop. Timeouts are in seconds."""

import asyncio
import inspect
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from typing import TypeVar, cast

from tidelock import _subscribers
from tidelock._caller import Caller, Unawaited
from tidelock._errors import Code, TidelockError
from tidelock._lease import Job, Lease
from tidelock._options import CONNECT_TIMEOUT_SECONDS, MAX_WINDOW, ClusterOptions, SessionOptions, Token
from tidelock._partitions import Partitions
from tidelock._ports import Connection, PortReader, PortSession, PortWriter, new_call
from tidelock._session import Session
from tidelock._threads import NETWORK
from tidelock._values import Completed, Outcome, Payload, Refused, Unknown, to_payload
from tidelock._window import Call, Promise
from tidelock._workers import RunningWorker, Workers, check_arguments

__all__ = ["Caller", "Reader", "Tidelock", "Worker", "Writer", "connect"]

_Self = TypeVar("_Self", bound="_Awaiting")
# A caller that always finds room would never let its loop run, where its outcomes would pile up.
_PUTS_PER_TURN = 256


class _Awaiting(PortSession):
    async def partition(self: _Self, index: int) -> _Self:
        """This session at one partition, with that one's numbers. It waits for the partition to open."""
        return type(self)(await NETWORK.call(self._partitions.one(index)), asyncio.Future)

    async def receipt(self) -> bool:
        """Returns True once every operation so far is saved or settled, so that no step can pass it over.

        At a port that saves no requests it returns False at once.
        """
        saved: asyncio.Future[bool] = asyncio.Future()
        self._partitions.receipt(saved)
        return await saved

    async def save_done(self) -> None:
        """Returns once the cluster has saved done for all that has been acknowledged so far."""
        saved: asyncio.Future[None] = asyncio.Future()
        self._partitions.save_done(saved)
        await saved

    async def close(self) -> None:
        """Cancels what still waits, then saves done or erases a throwaway name.

        It gives up after five seconds, and raises if a durable name's done may not be saved. A named writer cancels
        nothing, so that no number is used up.
        """
        await NETWORK.finish(self._partitions.close())

    async def __aenter__(self: _Self) -> _Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()


def _stop_waiting(abandon: Callable[[Call], None], call: Call, cause: BaseException) -> None:
    """Whatever else than its own error ends the caller's wait, the operation's outcome is not lost with it."""
    if not isinstance(cause, TidelockError):
        abandon(call)


class Writer(PortWriter, _Awaiting):
    """Puts values to one port, in the order of the calls."""

    _puts = 0

    async def put(self, value: object, timeout: float | None = None) -> Outcome:
        """Puts `bytes` as they are, a `Payload` as it is, and anything else as JSON."""
        return await self._put(value, timeout, None)

    async def _put(self, value: object, timeout: float | None, on_numbered: Callable[[int], None] | None) -> Outcome:
        outcome: asyncio.Future[Outcome] = asyncio.Future()
        call = new_call(outcome, timeout)
        call.on_numbered = on_numbered
        session = await self._admit(value, call)
        try:
            return await outcome
        except BaseException as cause:
            _stop_waiting(session.abandon, call, cause)
            raise

    async def submit(self, value: object, timeout: float | None = None) -> asyncio.Future[Outcome]:
        """Starts a put, waiting only for room in the window. Cancelling the future does not stop the put."""
        outcome: asyncio.Future[Outcome] = asyncio.Future()
        await self._admit(value, new_call(outcome, timeout))
        return outcome

    async def repeat(self, put: Unknown | int, timeout: float | None = None) -> Outcome:
        """Waits again for a put whose outcome was unknown. Putting the value again could double it."""
        outcome: asyncio.Future[Outcome] = asyncio.Future()
        with self._repeating(put, outcome, timeout):
            return await outcome

    async def kept_outcomes(self) -> list[Completed | Refused]:
        """The outcomes kept for this client, in order of seq. Ask before the first put, whose done releases them."""
        return await NETWORK.call(self._kept_outcomes())

    def _payload(self, value: object) -> Payload:
        """Its error ends only one task, while those of later puts run on. Among partitions it had no number to lose."""
        try:
            return to_payload(value)
        except Exception as error:
            if (session := self._partitions.single) is not None:
                own = isinstance(error, TidelockError)
                session.reject(cast(TidelockError, error) if own else TidelockError(Code.BAD_REQUEST, str(error)))
            raise

    async def _admit(self, value: object, call: Call) -> Session:
        payload = self._payload(value)
        session = self._partitions.route(value, payload)
        try:
            self._puts += 1
            if (admission := session.put(payload, call, asyncio.Future)) is not None:
                await cast("asyncio.Future[None]", admission)
            elif self._puts % _PUTS_PER_TURN == 0:
                await asyncio.sleep(0)
        except BaseException as cause:
            _stop_waiting(session.abandon, call, cause)
            raise
        return session

    @contextmanager
    def _repeating(self, put: Unknown | int, promise: Promise, timeout: float | None) -> Iterator[None]:
        call = new_call(promise, timeout)
        session, seq = self._partitions.locate(put)
        try:
            session.repeat(seq, call)
            yield
        finally:
            session.abandon_repeat(seq, call)


class Reader(PortReader, _Awaiting):
    """Takes items from one port. `async for` keeps takes outstanding, and runs until the reader is closed."""

    async def take(self, timeout: float | None = None) -> Outcome:
        """Takes one item. If the call is cancelled, the next take gets its item."""
        outcome: asyncio.Future[Outcome] = asyncio.Future()
        call = new_call(outcome, timeout)
        try:
            self._start(call)
            return self._partitions.claim(call, await outcome)
        except BaseException as cause:
            _stop_waiting(self._partitions.abandon_take, call, cause)
            raise

    def take_ahead(self, count: int) -> None:
        """Starts takes whose items go to later calls, so that their `receipt` can be awaited first."""
        self._partitions.take_ahead(count)

    def __aiter__(self) -> "Reader":
        return self

    async def __anext__(self) -> Completed:
        while (found := self._poll()) is not None:
            if isinstance(found, Completed):
                return found
            await cast("asyncio.Future[None]", found)
        raise StopAsyncIteration


class Worker:
    """Runs a handler on the jobs of a `jobs` buffer, until it is closed."""

    def __init__(self, running: RunningWorker) -> None:
        self._running = running

    async def wait(self) -> None:
        """See `tidelock.Worker.wait`."""
        await self._running.wait()

    async def close(self) -> None:
        """See `tidelock.Worker.close`."""
        await self._running.close()

    async def __aenter__(self) -> "Worker":
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()


async def _attempt(handler: Callable[[Job], object], lease: Lease) -> Payload:
    """The handler has a task of its own, so that its cancellation fails one attempt and does not end the worker."""

    async def handle() -> Payload:
        value = handler(lease.job)
        return lease.success(await value if inspect.isawaitable(value) else value)

    (report,) = await asyncio.gather(handle(), return_exceptions=True)
    return lease.failure(report) if isinstance(report, BaseException) else report


class Tidelock:
    """A connection to a cluster. It dials servers as its sessions need them."""

    def __init__(self, connection: Connection) -> None:
        self._connection = connection
        self._workers = Workers(connection.options)

    async def writer(
        self,
        port: str,
        client: str | None = None,
        *,
        starting_at: int | None = None,
        window: int = MAX_WINDOW,
        keep_outcomes: bool = False,
        partitions: Iterable[int] | None = None,
    ) -> Writer:
        """See `tidelock.Tidelock.writer`."""
        options = SessionOptions(client, starting_at, window, keep_outcomes, partitions)
        return Writer(await self._open(port, options, puts=True), asyncio.Future)

    async def reader(
        self,
        port: str,
        client: str | None = None,
        *,
        starting_at: int | None = None,
        window: int = MAX_WINDOW,
        keep_outcomes: bool = False,
        partitions: Iterable[int] | None = None,
    ) -> Reader:
        """See `tidelock.Tidelock.reader`."""
        options = SessionOptions(client, starting_at, window, keep_outcomes, partitions)
        return Reader(await self._open(port, options, puts=False), asyncio.Future)

    async def caller(self, ask: str, reply: str, client: str, *, unawaited: Unawaited | None = None) -> Caller:
        """See `tidelock.Tidelock.caller`. `unawaited` runs on this loop."""
        options = SessionOptions(client, None, MAX_WINDOW, False)
        options.renumbers = True
        writer = Writer(await self._open(ask, options, puts=True), asyncio.Future)
        try:
            # Another connector's partitions have nothing to do with the writer's.
            stays_home = writer.partition_count > 1 and ask.partition("/")[0] == reply.partition("/")[0]
            partitions = writer.partition_indexes if stays_home else None
            reader = await self.reader(reply, client, partitions=partitions)
            return Caller(writer, reader, unawaited)
        except BaseException:
            await writer.close()
            raise

    async def seek(
        self, port: str, client: str, to: _subscribers.Target, *, where: str = ""
    ) -> list[_subscribers.Position]:
        """See `tidelock.Tidelock.seek`."""
        return await NETWORK.call(_subscribers.seek(self._connection, port, client, to, where))

    async def forget(self, port: str, client: str) -> bool:
        """See `tidelock.Tidelock.forget`."""
        return await NETWORK.call(_subscribers.forget(self._connection, port, client))

    async def worker(self, work: str, result: str, handler: Callable[[Job], object], *, concurrency: int = 1) -> Worker:
        """See `tidelock.Tidelock.worker`. Handlers run on this loop. Leases are renewed even while one blocks it."""
        check_arguments(handler, concurrency)
        running = RunningWorker(partial(_attempt, handler))
        await self._workers.start(running, work, result, concurrency)
        return Worker(running)

    async def close(self) -> None:
        """Closes every worker, then every session that is still open, and then the sockets."""
        try:
            await self._workers.close()
        finally:
            await NETWORK.finish(self._connection.close())

    async def __aenter__(self) -> "Tidelock":
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def _open(self, port: str, options: SessionOptions, puts: bool) -> Partitions:
        return await NETWORK.call(self._connection.open(port, options, puts, asyncio.get_running_loop()))


def connect(
    addresses: str | Sequence[str] | None = None,
    *,
    authority: str | Path | None = None,
    token: Token | None = None,
    connect_timeout: float = CONNECT_TIMEOUT_SECONDS,
) -> Tidelock:
    """See `tidelock.connect`."""
    return Tidelock(Connection(ClusterOptions(addresses, authority, token, connect_timeout)))
