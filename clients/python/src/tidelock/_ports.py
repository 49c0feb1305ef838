"""All that the blocking and the asyncio clients share. They add only their ways of waiting."""

import asyncio
import math
import time
from collections.abc import Callable
from functools import partial
from itertools import chain

from tidelock import _ports_pb2 as wire
from tidelock._enrolment import Enrolment
from tidelock._errors import Code, PartitionedError, TidelockError
from tidelock._kept import KeptPuts
from tidelock._options import ClusterOptions, SessionOptions
from tidelock._partitions import Partitions, close_all
from tidelock._routing import Routing, port_in
from tidelock._servers import Servers
from tidelock._session import Session, wrong_direction
from tidelock._subscription import Subscription, Subscriptions
from tidelock._threads import LOCK
from tidelock._values import Completed, Refused, to_payload
from tidelock._window import NEVER, Call, Promise


def new_call(promise: Promise, timeout: float | None) -> Call:
    if timeout is None:
        return Call(promise, NEVER)
    if math.isnan(timeout):
        raise ValueError("the timeout is not a number")
    return Call(promise, time.monotonic() + timeout)


class Connection:
    """Its coroutines all run on the network's loop."""

    def __init__(self, options: ClusterOptions) -> None:
        self.options = options
        self._servers = Servers(options)
        self._sessions: set[Session] = set()
        self._closed = False

    async def open(
        self, port: str, options: SessionOptions, puts: bool, callers_loop: asyncio.AbstractEventLoop | None = None
    ) -> Partitions:
        """With several partitions it waits for none, so that one which is down holds up no other."""
        start = partial(self._start, options, puts, callers_loop)
        whole = await _opened(start(port))
        if not isinstance(whole.failure, PartitionedError):
            whole.require_open()
            if options.partitions not in (None, [whole.window.partition]):
                whole.start_closing()
                raise TidelockError(Code.BAD_REQUEST, f"{port} is not divided into partitions")
            is_told = puts and (options.resume or options.replays_at(port))
            no_replay = _no_replay(whole.at_open.numbering, port, options) if is_told else None
            if no_replay and options.starting_at:
                whole.start_closing()
                raise no_replay
            return Partitions(port, [whole], None, puts, no_replay)
        answer = whole.failure.partitioning
        if answer.is_put_port != puts:
            raise wrong_direction(port, puts)
        if (no_replay := _no_replay(answer.numbering, port, options)) and options.starting_at:
            raise no_replay
        routing = Routing(port, answer)
        indexes = _indexes(port, routing, options, puts)
        several = len(indexes) > 1
        enrolment = Enrolment(indexes) if several and not (puts or options.forget_on_close) else None
        sessions = [start(port_in(port, index), answer.epoch, several, enrolment) for index in indexes]
        if len(sessions) == 1:
            (await _opened(sessions[0])).require_open()
        with LOCK:
            return Partitions(port, sessions, routing, puts, no_replay)

    async def give_up(self, options: SessionOptions) -> None:
        """Closes the sessions that `open` began with these very options, whether or not they have opened yet."""
        options.given_up = True
        await close_all([session for session in self._sessions if session.options is options])

    async def close(self) -> None:
        self._closed = True
        try:
            await close_all(list(self._sessions))
        finally:
            await self._servers.close()

    def _start(
        self,
        options: SessionOptions,
        puts: bool,
        callers_loop: asyncio.AbstractEventLoop | None,
        port: str,
        epoch: int = 0,
        patient: bool = False,
        enrolment: Enrolment | None = None,
    ) -> Session:
        if self._closed or options.given_up:
            raise TidelockError(Code.CLOSED, "the connection is closed")
        # An earlier opening may have been given up. If it went on, it could reach the cluster last, and end this one.
        for earlier in [other for other in self._sessions if not other.opened.is_set() and other.port == port]:
            if options.may_end(earlier.options):
                earlier.end(TidelockError(Code.SUPERSEDED, f"{options.client} has opened {port} again"))
        session = Session(self._servers, port, options, puts, callers_loop, self._on_end, epoch, patient, enrolment)
        if session.failure is None:
            self._sessions.add(session)
        return session

    def _on_end(self, session: Session) -> None:
        """A name has one user. So once another has taken it over anywhere, this one must not take it back elsewhere."""
        self._sessions.discard(session)
        if session.failure is not None and session.failure.code is Code.SUPERSEDED and session.has_opened:
            for other in [other for other in self._sessions if other.options is session.options]:
                if not other.has_opened:
                    other.end(session.failure)


async def _opened(session: Session) -> Session:
    """It may have failed."""
    try:
        await session.opened.wait()
    except asyncio.CancelledError:
        session.start_closing()
        raise
    return session


def _no_replay(numbering: int, port: str, options: SessionOptions) -> TidelockError | None:
    """Why the writer's numbers do not tell which records were put, if they do not."""
    if numbering == wire.PRESENT:
        return None
    if numbering == wire.UNTOLD:
        doubt = f"a partition of {port} could not say whether {options.client} has put under another count or key"
        return TidelockError(Code.UNREACHABLE, f"{doubt}. Open the writer again")
    return TidelockError(
        Code.REPARTITIONED,
        f"{options.client} has put to {port} under another count of partitions or another key, so its numbers do not"
        " tell which records were put. Put the rest under a new name",
    )


def _indexes(port: str, routing: Routing, options: SessionOptions, puts: bool) -> list[int]:
    chosen = options.partitions or list(range(routing.count))
    if chosen[-1] >= routing.count:
        raise TidelockError(Code.NOT_FOUND, f"{port} has the partitions 0 to {routing.count - 1}, and no {chosen[-1]}")
    if not (puts and routing.by_writer):
        return chosen
    if (own := routing.of_key(options.client)) not in chosen:
        raise TidelockError(Code.WRONG_PARTITION, f"the puts of {options.client} belong to partition {own}")
    return [own]


class PortSession:
    """What writers and readers have in common.

    Numbers belong to a partition. So at a port with several, ask `partition(index)` for whatever goes by a seq.
    """

    def __init__(self, partitions: Partitions, new_promise: Callable[[], Promise]) -> None:
        self._partitions = partitions
        self._new_promise = new_promise
        self.port = partitions.port
        self.client = partitions.options.client
        self.partition_count = 1 if partitions.routing is None else partitions.routing.count
        """How many partitions the port has, or 1."""
        self.partition_indexes = list(partitions.sessions)
        """Those that this session uses, in order. A writer whose name is the key has one."""

    @property
    def done_at_open(self) -> int:
        """The client's done when the session opened."""
        return self._partitions.only().at_open.done

    @property
    def next_seq_at_open(self) -> int:
        """The client's first unused seq when the session opened. Outcomes were kept between the two."""
        return self._partitions.numbered().at_open.next_seq

    @property
    def next_seq(self) -> int:
        """The number that the next operation will get.

        This and `next_seq_at_open` raise `REPARTITIONED` for a writer that has put under another count of partitions or
        another key, since it would skip the wrong records.
        """
        self._catch_up()
        return self._partitions.numbered().window.next

    @property
    def outstanding(self) -> int:
        """How many operations have not settled."""
        self._catch_up()
        return self._partitions.outstanding()

    @property
    def room(self) -> int:
        """How many more operations fit the window now. A call that does not fit waits, for at most its timeout."""
        self._catch_up()
        with LOCK:
            if self._partitions.gathering is not None:
                return max(0, self._partitions.options.window - self._partitions.gathering.callers())
            return min(session.room() for session in self._partitions.sessions.values())

    def cancel(self) -> None:
        """Has the operations that are still waiting refused. Any that wins the race completes as usual."""
        self._partitions.cancel()

    def _catch_up(self) -> None:
        """Returns once the session shows what all earlier calls have done."""


class PortWriter(PortSession):
    def partition_of(self, value: object) -> int:
        """Where a put of the value would go. Raises if it lacks its key."""
        return self._partitions.index_of(value, to_payload(value))

    async def _kept_outcomes(self) -> list[Completed | Refused]:
        opened = [await self._partitions.one(index) for index in self.partition_indexes]
        return list(chain(*await asyncio.gather(*(KeptPuts(each.only()).read() for each in opened))))


class PortReader(PortSession):
    _subscription: Subscription | Subscriptions | None = None

    def acknowledge(self, taken: Completed | int) -> None:
        """Says that an item has been dealt with, in any order. With one partition, its seq will do."""
        session, seq = self._partitions.locate(taken)
        with LOCK:
            session.require_answered(seq)
            session.release((seq,))

    def _start(self, call: Call) -> None:
        if self._subscription is not None:
            raise RuntimeError(f"the reader of {self.port} has been iterated, so its items go to the iteration")
        self._partitions.take(call)

    def _poll(self) -> Completed | Promise | None:
        if self._subscription is None:
            with LOCK:
                single, sessions = self._partitions.single, list(self._partitions.sessions.values())
                if self._subscription is None and single is not None:
                    self._subscription = Subscription(single)
                self._subscription = self._subscription or Subscriptions(sessions)
        return self._subscription.poll(self._new_promise)
