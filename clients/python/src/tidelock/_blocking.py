"""The blocking client, safe to use from any thread. `_errands` says how it outlasts an interrupt."""

import inspect
from collections.abc import Callable, Iterable, Sequence
from functools import partial
from itertools import groupby
from operator import itemgetter
from pathlib import Path
from typing import TypeVar, cast

from tidelock import _subscribers, aio
from tidelock._caller import Unawaited
from tidelock._errands import ERRANDS, Batch
from tidelock._errors import TidelockError
from tidelock._handlers import HandlerThreads
from tidelock._lease import Job
from tidelock._options import CONNECT_TIMEOUT_SECONDS, MAX_WINDOW, ClusterOptions, SessionOptions, Token
from tidelock._partitions import Partitions
from tidelock._ports import Connection, PortReader, PortSession, PortWriter, new_call
from tidelock._session import Session
from tidelock._threads import NETWORK, Pending
from tidelock._values import Completed, Outcome, Payload, Refused, Unknown, to_payload
from tidelock._window import NEVER, Call, Promise
from tidelock._workers import RunningWorker, Workers, check_arguments

_Self = TypeVar("_Self", bound="_Blocking")
_Opened = TypeVar("_Opened", bound="_Blocking")
# The promise of a call that only holds an item, and is told nothing.
_UNUSED: Pending[None] = Pending()


class _Blocking(PortSession):
    def partition(self: _Self, index: int) -> _Self:
        """This session at one partition, with that one's numbers. It waits for the partition to open."""
        return type(self)(ERRANDS.run(self._partitions.one(index)), Pending)

    def cancel(self) -> None:
        """Has the operations that are still waiting refused. Any that wins the race completes as usual."""
        ERRANDS.ask(self._partitions.cancel)

    def receipt(self) -> bool:
        """Returns True once every operation so far is saved or settled, so that no step can pass it over.

        At a port that saves no requests it returns False at once.
        """
        saved: Pending[bool] = Pending()
        ERRANDS.post(partial(self._partitions.receipt, saved))
        return saved.result()

    def save_done(self) -> None:
        """Returns once the cluster has saved done for all that has been acknowledged so far."""
        saved: Pending[None] = Pending()
        ERRANDS.post(partial(self._partitions.save_done, saved))
        saved.result()

    def close(self) -> None:
        """Cancels what still waits, then saves done or erases a throwaway name.

        It gives up after five seconds, and raises if a durable name's done may not be saved. A named writer cancels
        nothing, so that no number is used up.
        """
        ERRANDS.close(self._partitions.close())

    def __enter__(self: _Self) -> _Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _catch_up(self) -> None:
        ERRANDS.catch_up()


class Writer(PortWriter, _Blocking):
    """Puts values to one port, in the order of the calls. Timeouts are in seconds."""

    def put(self, value: object, timeout: float | None = None) -> Outcome:
        """Puts `bytes` as they are, a `Payload` as it is, and anything else as JSON."""
        NETWORK.refuse_to_block()
        outcome: Pending[Outcome] = Pending()
        payload, call = to_payload(value), new_call(outcome, timeout)
        session = self._partitions.route(value, payload)
        undo = partial(session.abandon, call)
        try:
            if not session.leave_to_errand(payload, call):
                self._admit(session, payload, call)
            return outcome.result()
        except TidelockError:
            raise
        except BaseException:
            ERRANDS.due.append(undo)
            ERRANDS.wake()
            raise

    def submit(self, value: object, timeout: float | None = None) -> Pending[Outcome]:
        """Starts a put, waiting only for room in the window."""
        outcome: Pending[Outcome] = Pending()
        payload, call = to_payload(value), new_call(outcome, timeout)
        session = self._partitions.route(value, payload)
        undo = partial(session.abandon, call)
        try:
            if not session.leave_to_errand(payload, call):
                self._admit(session, payload, call)
            return outcome
        except TidelockError:
            raise
        except BaseException:
            ERRANDS.due.append(undo)
            ERRANDS.wake()
            raise

    def repeat(self, put: Unknown | int, timeout: float | None = None) -> Outcome:
        """Waits again for a put whose outcome was unknown. Putting the value again could double it."""
        outcome: Pending[Outcome] = Pending()
        call = new_call(outcome, timeout)
        session, seq = self._partitions.locate(put)
        undo = partial(session.abandon_repeat, seq, call)
        try:
            ERRANDS.ask(partial(session.repeat, seq, call))
            return outcome.result()
        except BaseException:
            ERRANDS.due.append(undo)
            ERRANDS.wake()
            raise

    def kept_outcomes(self) -> list[Completed | Refused]:
        """The outcomes kept for this client, in order of seq. Ask before the first put, whose done releases them."""
        return ERRANDS.run(self._kept_outcomes())

    def _admit(self, session: Session, value: Payload, call: Call) -> None:
        if (admission := ERRANDS.ask(partial(session.put, value, call, Pending))) is not None:
            cast("Pending[None]", admission).result()


class Reader(PortReader, _Blocking):
    """Takes items from one port. `for` keeps takes outstanding, and runs until the reader is closed."""

    def __init__(self, partitions: Partitions, new_promise: Callable[[], Promise]) -> None:
        super().__init__(partitions, new_promise)
        # How many errands are due that may give an item back. No later item may pass theirs.
        self._giving_back = 0
        self._acknowledged = Batch[tuple[Session, int]](_release)

    def take_ahead(self, count: int) -> None:
        """Starts takes whose items go to later calls, so that their `receipt` can be awaited first."""
        ERRANDS.ask(partial(self._partitions.take_ahead, count))

    def take(self, timeout: float | None = None) -> Outcome:
        """Takes one item. If the call is interrupted, the next take gets its item."""
        outcome: Pending[Outcome] = Pending()
        call = new_call(outcome, timeout)
        undo = partial(self._give_back, call)
        try:
            ERRANDS.ask(partial(self._start, call))
            return ERRANDS.ask(partial(self._partitions.claim, call, outcome.result()))
        except BaseException:
            self._giving_back += 1
            ERRANDS.due.append(undo)
            ERRANDS.wake()
            raise

    def acknowledge(self, taken: Completed | int) -> None:
        """Says that an item has been dealt with, in any order. With one partition, its seq will do."""
        take = session, seq = self._partitions.locate(taken)
        with session.lock:
            session.require_answered(seq)
            if not self._acknowledged.join(take):
                self._acknowledged.begin(take)

    def __iter__(self) -> "Reader":
        return self

    def __next__(self) -> Completed:
        call = Call(_UNUSED, NEVER)
        undo = partial(self._give_back, call)
        try:
            if self._subscription is not None and not self._giving_back:
                self._subscription.lend(call)
            while not isinstance(call.word, Completed):
                found = ERRANDS.ask(partial(self._poll_for, call))
                if found is None:
                    raise StopIteration
                if isinstance(found, Pending):
                    found.result()
            return call.word
        except BaseException:
            self._giving_back += 1
            ERRANDS.due.append(undo)
            ERRANDS.wake()
            raise

    def _give_back(self, call: Call) -> None:
        self._partitions.abandon_take(call)
        self._giving_back -= 1

    def _poll_for(self, call: Call) -> Completed | Promise | None:
        found = self._poll()
        if isinstance(found, Completed):
            call.word = found
        return found


def _release(takes: list[tuple[Session, int]]) -> None:
    for session, own in groupby(takes, itemgetter(0)):
        session.release(map(itemgetter(1), own))


class Caller:
    """Puts requests to a port behind a `stamp`, and takes their replies from a `mailbox`, under one durable name."""

    def __init__(self, caller: aio.Caller) -> None:
        self.client = caller.client
        self._caller = caller

    def call(self, value: object, timeout: float | None = None) -> Payload:
        """Returns the reply to this very call, or raises `NoReplyError`. Any number of threads may call at once."""
        return ERRANDS.run(self._caller.call(to_payload(value), timeout))

    def close(self) -> None:
        """Calls that still wait fail as CLOSED. Their replies stay in the mailbox, for the name's next caller."""
        ERRANDS.close(self._caller.close())

    def __enter__(self) -> "Caller":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()


class Worker:
    """Runs a handler on the jobs of a `jobs` buffer, until it is closed."""

    def __init__(self, running: RunningWorker) -> None:
        self._running = running

    def wait(self) -> None:
        """Returns once the worker is closed. It outlasts any outage, but raises if its connector is undeployed, say."""
        ERRANDS.run(self._running.wait())

    def close(self) -> None:
        """Stops taking, waits for the handlers that run, and then up to five seconds for their reports to be saved."""
        ERRANDS.close(self._running.close())

    def __enter__(self) -> "Worker":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()


class Tidelock:
    """A connection to a cluster. It dials servers as its sessions need them."""

    def __init__(self, connection: Connection) -> None:
        self._connection = connection
        self._workers = Workers(connection.options)

    def writer(
        self,
        port: str,
        client: str | None = None,
        *,
        starting_at: int | None = None,
        window: int = MAX_WINDOW,
        keep_outcomes: bool = False,
        partitions: Iterable[int] | None = None,
    ) -> Writer:
        """Opens CONNECTOR/PORT for puts.

        `client` is a durable name: opening it ends the name's other sessions on the port, and goes on at its next seq.
        Without one, a random name is used and erased on closing. `starting_at` numbers operations from that seq; those
        that the cluster has seen get their first outcomes. `keep_outcomes` never says done, and ends no other session.
        `partitions` are those of the connector's to use, by default all.
        """
        return self._open(Writer, port, SessionOptions(client, starting_at, window, keep_outcomes, partitions))

    def reader(
        self,
        port: str,
        client: str | None = None,
        *,
        starting_at: int | None = None,
        window: int = MAX_WINDOW,
        keep_outcomes: bool = False,
        partitions: Iterable[int] | None = None,
    ) -> Reader:
        """Opens CONNECTOR/PORT for takes, like `writer`. A named reader first gets its unacknowledged items again."""
        return self._open(Reader, port, SessionOptions(client, starting_at, window, keep_outcomes, partitions))

    def caller(self, ask: str, reply: str, client: str, *, unawaited: Unawaited | None = None) -> Caller:
        """Opens a port behind a `stamp` and the `out` of a `mailbox`. Opening the name ends its earlier caller.

        `unawaited` gets the replies to an earlier process of this name, and to calls whose time was up. Without it they
        are dropped. It runs on the network thread, so it must return at once.
        """
        return Caller(ERRANDS.run(aio.Tidelock(self._connection).caller(ask, reply, client, unawaited=unawaited)))

    def seek(self, port: str, client: str, to: _subscribers.Target, *, where: str = "") -> list[_subscribers.Position]:
        """Sets the cursor and the filter of a subscriber at a log's port, in each partition.

        `to` is "oldest", "newest", an offset or a time. `where` is CEL over `value`, the item as it was put. It ends
        the name's sessions and drops what they had not acknowledged, so its next reader begins with the item that was
        sought. It raises `GONE` if that is no longer kept. A refusal changes nothing. If a fault leaves the seek half
        done, it raises `UNREACHABLE` and names the partitions that have moved.
        """
        return ERRANDS.run(_subscribers.seek(self._connection, port, client, to, where))

    def forget(self, port: str, client: str) -> bool:
        """Erases a reader's name, with the items that it has not acknowledged. A log then keeps nothing more for it.

        Returns False if the port did not know the name.
        """
        return ERRANDS.run(_subscribers.forget(self._connection, port, client))

    def worker(self, work: str, result: str, handler: Callable[[Job], object], *, concurrency: int = 1) -> Worker:
        """Starts a worker on the `work` and `result` ports of a `jobs` buffer. It needs no name.

        The handler runs on up to `concurrency` threads. It returns a job's result, or raises to fail this attempt.
        """
        check_arguments(handler, concurrency)
        if inspect.iscoroutinefunction(handler):
            raise TypeError("the handler is a coroutine function: use tidelock.aio")
        threads = HandlerThreads(handler)
        running = RunningWorker(threads.attempt, threads.stop)

        def undo() -> None:
            NETWORK.start(running.close())

        try:
            ERRANDS.run(self._workers.start(running, work, result, concurrency))
            return Worker(running)
        except BaseException:
            ERRANDS.due.append(undo)
            ERRANDS.wake()
            raise

    def close(self) -> None:
        """Closes every worker, then every session that is still open, and then the sockets."""
        ERRANDS.close(self._close())

    def __enter__(self) -> "Tidelock":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    async def _close(self) -> None:
        await self._workers.close()
        await self._connection.close()

    def _open(self, kind: type[_Opened], port: str, options: SessionOptions) -> _Opened:
        def undo() -> None:
            NETWORK.start(self._connection.give_up(options))

        try:
            return kind(ERRANDS.run(self._connection.open(port, options, puts=kind is Writer)), Pending)
        except BaseException:
            ERRANDS.due.append(undo)
            ERRANDS.wake()
            raise


def connect(
    addresses: str | Sequence[str] | None = None,
    *,
    authority: str | Path | None = None,
    token: Token | None = None,
    connect_timeout: float = CONNECT_TIMEOUT_SECONDS,
) -> Tidelock:
    """Describes a cluster; nothing is dialled yet.

    `addresses` is HOST:PORT of some servers, `authority` a PEM file that turns TLS on, and `token` the credentials.
    They default to TIDELOCK_CLUSTER, TIDELOCK_CA and TIDELOCK_TOKEN. `connect_timeout` bounds opening a session.

    If `token` is a function, a session outlives its token. It is called for each new stream, on the network thread, so
    it must return at once.
    """
    return Tidelock(Connection(ClusterOptions(addresses, authority, token, connect_timeout)))
