"""The blocking client, safe to use from any thread. One daemon thread runs the loop for all of its connections."""

import asyncio
import threading
from collections.abc import Coroutine, Sequence
from concurrent.futures import Future
from pathlib import Path
from typing import Any, TypeVar, cast

from tidelock._options import CONNECT_TIMEOUT_SECONDS, MAX_WINDOW, ClusterOptions, SessionOptions
from tidelock._ports import Connection, PortReader, PortSession, PortWriter
from tidelock._values import Completed, Outcome
from tidelock._window import Operation, Promise

_Result = TypeVar("_Result")
_Self = TypeVar("_Self", bound="_Blocking")


class _Network:
    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._loop: asyncio.AbstractEventLoop | None = None
        self._thread: threading.Thread | None = None

    def run(self, work: Coroutine[None, None, _Result]) -> _Result:
        with self._lock:
            if self._loop is None:
                self._loop = asyncio.new_event_loop()
                self._thread = threading.Thread(target=self._loop.run_forever, name="tidelock", daemon=True)
                self._thread.start()
        return self.wait(asyncio.run_coroutine_threadsafe(work, self._loop))

    def wait(self, future: Future[_Result]) -> _Result:
        if threading.current_thread() is self._thread:
            raise RuntimeError("a future's callback runs on the network thread, and must not wait for the cluster")
        return future.result()


_NETWORK = _Network()


class _Started(Future[Any]):
    def cancel(self) -> bool:
        """An operation that may have been sent cannot be called back."""
        return False


class _Blocking(PortSession):
    def save_done(self) -> None:
        """Returns once the cluster has saved done for all that has been acknowledged so far."""
        saved = _Started()
        self._session.save_done(saved)
        _NETWORK.wait(saved)

    def close(self) -> None:
        """Cancels what still waits, then saves done or erases a throwaway name. It gives up after five seconds."""
        _NETWORK.run(self._session.close())

    def __enter__(self: _Self) -> _Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _wait(self, operation: Operation, promise: Promise) -> None:
        try:
            _NETWORK.wait(cast(_Started, promise))
        except (KeyboardInterrupt, RuntimeError):
            self._session.withdraw(operation)
            raise


class Writer(PortWriter, _Blocking):
    """Puts values to one port, in the order of the calls. Timeouts are in seconds."""

    def put(self, value: object, timeout: float | None = None) -> Outcome:
        """Puts `bytes` as they are, a `Payload` as it is, and anything else as JSON."""
        return _NETWORK.wait(self.submit(value, timeout))

    def submit(self, value: object, timeout: float | None = None) -> Future[Outcome]:
        """Starts a put, waiting only for room in the window."""
        outcome = _Started()
        operation, admission = self._start(value, timeout, outcome)
        if admission is not None:
            self._wait(operation, admission)
        return outcome

    def repeat(self, seq: int, timeout: float | None = None) -> Outcome:
        """Waits again for a put whose outcome was unknown. Putting the value again could double it."""
        outcome: Future[Outcome] = _Started()
        self._repeat(seq, timeout, outcome)
        return _NETWORK.wait(outcome)


class Reader(PortReader, _Blocking):
    """Takes items from one port. `for` keeps takes outstanding, and runs until the reader is closed."""

    def take(self, timeout: float | None = None) -> Outcome:
        """Takes one item. If the call is interrupted, the next take gets its item."""
        outcome: Future[Outcome] = _Started()
        operation, admission = self._start(timeout, outcome)
        if admission is not None:
            self._wait(operation, admission)
        self._wait(operation, outcome)
        return outcome.result()

    def __iter__(self) -> "Reader":
        return self

    def __next__(self) -> Completed:
        while (found := self._poll()) is not None:
            if isinstance(found, Completed):
                return found
            _NETWORK.wait(cast(_Started, found))
        raise StopIteration


class Tidelock:
    """A connection to a cluster. It dials servers as its sessions need them."""

    def __init__(self, connection: Connection) -> None:
        self._connection = connection

    def writer(
        self,
        port: str,
        client: str | None = None,
        *,
        starting_at: int | None = None,
        window: int = MAX_WINDOW,
        keep_outcomes: bool = False,
    ) -> Writer:
        """Opens CONNECTOR/PORT for puts.

        `client` is a durable name: opening it ends the name's other sessions on the port, and goes on at its next seq.
        Without one, a random name is used and erased on closing. `starting_at` numbers operations from that seq; those
        that the cluster has seen get their first outcomes. `keep_outcomes` never says done, and ends no other session.
        """
        options = SessionOptions(client, starting_at, window, keep_outcomes)
        return Writer(_NETWORK.run(self._connection.open(port, options, puts=True)), _Started)

    def reader(
        self,
        port: str,
        client: str | None = None,
        *,
        starting_at: int | None = None,
        window: int = MAX_WINDOW,
        keep_outcomes: bool = False,
    ) -> Reader:
        """Opens CONNECTOR/PORT for takes, like `writer`. A named reader first gets its unacknowledged items again."""
        options = SessionOptions(client, starting_at, window, keep_outcomes)
        return Reader(_NETWORK.run(self._connection.open(port, options, puts=False)), _Started)

    def close(self) -> None:
        """Closes every session that is still open, and then the sockets."""
        _NETWORK.run(self._connection.close())

    def __enter__(self) -> "Tidelock":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()


def connect(
    addresses: str | Sequence[str] | None = None,
    *,
    authority: str | Path | None = None,
    token: str | None = None,
    connect_timeout: float = CONNECT_TIMEOUT_SECONDS,
) -> Tidelock:
    """Describes a cluster; nothing is dialled yet.

    `addresses` is HOST:PORT of some servers, `authority` a PEM file that turns TLS on, and `token` the credentials.
    They default to TIDELOCK_CLUSTER, TIDELOCK_CA and TIDELOCK_TOKEN. `connect_timeout` bounds opening a session.
    """
    return Tidelock(Connection(ClusterOptions(addresses, authority, token, connect_timeout)))
