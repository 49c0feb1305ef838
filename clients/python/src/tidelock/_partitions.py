"""The sessions of one writer or reader, one for each partition. A port without any counts as its own partition 0."""

import asyncio
from contextlib import suppress
from functools import partial

from tidelock._errors import Code, TidelockError
from tidelock._gathering import Gathering
from tidelock._routing import Routing
from tidelock._session import Session
from tidelock._threads import LOCK
from tidelock._values import Completed, Outcome, Payload
from tidelock._window import Call, Promise


class _AllOf:
    """Keeps a promise once so many sessions have."""

    def __init__(self, promise: Promise, count: int) -> None:
        self._promise, self._left = promise, count

    def done(self) -> bool:
        return self._promise.done()

    def set_result(self, result: object, /) -> None:
        self._left -= 1
        if self._left == 0:
            self._promise.set_result(result)

    def set_exception(self, error: BaseException, /) -> None:
        self._promise.set_exception(error)


class _Receipt:
    """One partition's part in a receipt. One that saves no requests speaks for all."""

    def __init__(self, whole: Promise, session: Session, awaited: set[Session], patience: float | None) -> None:
        self._whole, self._session, self._awaited, self._patience = whole, session, awaited, patience

    def done(self) -> bool:
        return self._whole.done()

    def set_result(self, saved: object, /) -> None:
        self._awaited.discard(self._session)
        if not (saved and self._awaited):
            self._whole.set_result(saved)
        elif self._patience is not None:
            self._session.call_later(self._patience, partial(self._session.tell, self._whole, True))

    def set_exception(self, error: BaseException, /) -> None:
        self._whole.set_exception(error)


class Partitions:
    """Made on the network's loop."""

    def __init__(
        self, port: str, sessions: list[Session], routing: Routing | None, puts: bool, no_replay: TidelockError | None
    ) -> None:
        self._no_replay = no_replay
        self.port = port
        self.options = sessions[0].options
        self.routing = routing
        self.sessions = {session.window.partition: session for session in sessions}
        self.single = sessions[0] if len(sessions) == 1 else None
        self.gathering = None if puts or self.single else Gathering(port, sessions)

    def only(self) -> Session:
        """For whatever goes by a bare seq."""
        if self.single is None:
            advice = "Use partition(index), and give acknowledge or repeat the outcome in place of its seq"
            raise ValueError(f"{self.port} has partitions, and each has its own numbers. {advice}")
        return self.single

    def numbered(self) -> Session:
        """For the numbers by which a writer could replay its input."""
        if self._no_replay is not None:
            raise TidelockError(self._no_replay.code, self._no_replay.message)
        return self.only()

    def get(self, index: int) -> Session:
        if index not in self.sessions:
            raise TidelockError(Code.WRONG_PARTITION, f"this session on {self.port} has no partition {index}")
        return self.sessions[index]

    def locate(self, operation: int | Outcome) -> tuple[Session, int]:
        if isinstance(operation, int):
            return self.only(), operation
        return self.get(operation.partition), operation.seq

    def index_of(self, value: object, payload: Payload) -> int:
        if self.routing is None or self.routing.by_writer:
            return self.only().window.partition
        return self.routing.of_put(value, payload)

    def route(self, value: object, payload: Payload) -> Session:
        return self.single if self.single and self.routing is None else self.get(self.index_of(value, payload))

    async def one(self, index: int) -> "Partitions":
        """Waits for it to open, for as long as a connection may take. It goes on opening if that fails."""
        session = self.get(index)
        with suppress(asyncio.TimeoutError):
            await asyncio.wait_for(session.opened.wait(), session.servers.options.connect_timeout)
        if not session.has_opened:
            session.require_open()
            raise session.unreachable()
        return Partitions(session.port, [session], None, False, self._no_replay)

    def is_open(self) -> bool:
        return self.single.is_open() if self.single else all(map(Session.is_open, self.sessions.values()))

    def outstanding(self) -> int:
        with LOCK:
            sessions = self.sessions.values()
            return sum(each.window.unsettled if each.has_opened else len(each.putters.backlog) for each in sessions)

    def take(self, call: Call) -> None:
        with LOCK:
            (self.gathering or self.only()).take(call)

    def take_ahead(self, count: int) -> None:
        with LOCK:
            if self.gathering and not 1 <= count <= self.options.window:
                raise ValueError(f"the count must be from 1 to {self.options.window}, not {count}")
            (self.gathering or self.only()).take_ahead(count)

    def claim(self, call: Call, told: Outcome) -> Outcome:
        with LOCK:
            return self.get(told.partition).takers.claim(call, told) if isinstance(told, Completed) else told

    def abandon_take(self, call: Call) -> None:
        with LOCK:
            if self.gathering is None:
                self.only().abandon(call)
            elif isinstance(call.word, Completed):
                self.get(call.word.partition).abandon(call)
            else:
                self.gathering.abandon(call)

    def cancel(self) -> None:
        with LOCK:
            if self.gathering is not None:
                self.gathering.end_all()
            for session in self.sessions.values():
                session.cancel()

    def receipt(self, promise: Promise) -> None:
        """A partition that is down holds up a writer's if it has puts, and a reader's for the connect timeout."""
        with LOCK:
            sessions = self.sessions.values()
            awaited = {each for each in sessions if self.gathering or each.window.unsettled or each.putters.backlog}
            if self.gathering is not None:
                self.gathering.place_takes()
            for session in sessions:
                patience = session.servers.options.connect_timeout if self.gathering else None
                session.receipt(_Receipt(promise, session, awaited, patience))

    def save_done(self, promise: Promise) -> None:
        each = promise if self.single else _AllOf(promise, len(self.sessions))
        for session in self.sessions.values():
            session.save_done(each)

    def end(self, error: TidelockError) -> None:
        for session in self.sessions.values():
            session.end(error)

    async def close(self) -> None:
        await close_all(list(self.sessions.values()))


async def close_all(sessions: list[Session]) -> None:
    """Raises the first error, once all have ended."""
    for session in sessions:
        if not session.has_unnumbered_puts():
            session.start_closing()
    for ending in await asyncio.gather(*(session.close() for session in sessions), return_exceptions=True):
        if isinstance(ending, BaseException):
            raise ending
