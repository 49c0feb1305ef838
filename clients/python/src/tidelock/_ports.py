"""All that the blocking and the asyncio clients share. They add only their ways of waiting."""

import asyncio
import math
import time
from collections.abc import Callable

from tidelock._errors import Code, TidelockError
from tidelock._kept import KeptPuts
from tidelock._options import ClusterOptions, SessionOptions
from tidelock._servers import Servers
from tidelock._session import Session
from tidelock._subscription import Subscription
from tidelock._values import Completed, Outcome, Refused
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
    ) -> Session:
        if self._closed:
            raise TidelockError(Code.CLOSED, "the connection is closed")
        # An earlier opening may have been given up. If it went on, it could reach the cluster last, and end this one.
        for earlier in [other for other in self._sessions if not other.opened.is_set() and other.port == port]:
            if options.resume and earlier.options.resume and earlier.options.client == options.client:
                earlier.end(TidelockError(Code.SUPERSEDED, f"{options.client} has opened {port} again"))
        session = Session(self._servers, port, options, puts, callers_loop, self._sessions.discard)
        if session.failure is None:
            self._sessions.add(session)
        try:
            await session.opened.wait()
        except asyncio.CancelledError:
            session.start_closing()
            raise
        session.require_open()
        return session

    async def give_up(self, options: SessionOptions) -> None:
        """Closes the session that `open` began with these very options, whether or not it has opened yet."""
        for session in [session for session in self._sessions if session.options is options]:
            await session.close()

    async def close(self) -> None:
        self._closed = True
        endings = await asyncio.gather(*(session.close() for session in self._sessions), return_exceptions=True)
        await self._servers.close()
        for ending in endings:
            if isinstance(ending, BaseException):
                raise ending


class PortSession:
    """What writers and readers have in common."""

    def __init__(self, session: Session, new_promise: Callable[[], Promise]) -> None:
        self._session = session
        self._new_promise = new_promise
        self.port = session.port
        self.client = session.options.client
        self.done_at_open = session.at_open.done
        """The client's done when the session opened."""
        self.next_seq_at_open = session.at_open.next_seq
        """The client's first unused seq when the session opened. Outcomes were kept between the two."""

    @property
    def next_seq(self) -> int:
        """The number that the next operation will get."""
        self._catch_up()
        return self._session.window.next

    @property
    def outstanding(self) -> int:
        """How many operations have not settled."""
        self._catch_up()
        return self._session.window.unsettled

    @property
    def room(self) -> int:
        """How many more operations fit the window now. A call that does not fit waits, for at most its timeout."""
        self._catch_up()
        with self._session.lock:
            return max(0, self._session.window.room()) + self._session.takers.spare()

    def cancel(self) -> None:
        """Has the operations that are still waiting refused. Any that wins the race completes as usual."""
        self._session.cancel()

    def _catch_up(self) -> None:
        """Returns once the session shows what all earlier calls have done."""


class PortWriter(PortSession):
    async def _kept_outcomes(self) -> list[Completed | Refused]:
        return await KeptPuts(self._session).read()


class PortReader(PortSession):
    _subscription: Subscription | None = None

    def acknowledge(self, seq: int) -> None:
        """Says that the item of take `seq` has been dealt with. Each item needs its own call, in any order."""
        with self._session.lock:
            self._session.require_answered(seq)
            self._session.release((seq,))

    def _claim(self, call: Call, told: Outcome) -> Outcome:
        with self._session.lock:
            return self._session.takers.claim(call, told)

    def _start(self, call: Call) -> None:
        if self._subscription is not None:
            raise RuntimeError(f"the reader of {self.port} has been iterated, so its items go to the iteration")
        self._session.take(call)

    def _poll(self) -> Completed | Promise | None:
        if self._subscription is None:
            with self._session.lock:
                self._subscription = self._subscription or Subscription(self._session)
        return self._subscription.poll(self._new_promise)
