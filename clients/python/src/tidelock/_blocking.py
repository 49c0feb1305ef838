"""The blocking client, safe to use from any thread."""

from collections.abc import Sequence
from pathlib import Path
from typing import TypeVar, cast

from tidelock._options import CONNECT_TIMEOUT_SECONDS, MAX_WINDOW, ClusterOptions, SessionOptions, Token
from tidelock._ports import Connection, PortReader, PortSession, PortWriter
from tidelock._threads import NETWORK, Pending
from tidelock._values import Completed, Outcome, Refused
from tidelock._window import Call

_Self = TypeVar("_Self", bound="_Blocking")


class _Blocking(PortSession):
    def save_done(self) -> None:
        """Returns once the cluster has saved done for all that has been acknowledged so far."""
        saved: Pending[None] = Pending()
        self._session.save_done(saved)
        saved.result()

    def close(self) -> None:
        """Cancels what still waits, then saves done or erases a throwaway name.

        It gives up after five seconds, and raises if a durable name's done may not be saved.
        """
        NETWORK.close(self._session.close())

    def __enter__(self: _Self) -> _Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()


class Writer(PortWriter, _Blocking):
    """Puts values to one port, in the order of the calls. Timeouts are in seconds."""

    def put(self, value: object, timeout: float | None = None) -> Outcome:
        """Puts `bytes` as they are, a `Payload` as it is, and anything else as JSON."""
        NETWORK.refuse_to_block()
        outcome: Pending[Outcome] = Pending()
        with self._calling(outcome, timeout) as call:
            self._admit(value, call)
            return outcome.result()

    def submit(self, value: object, timeout: float | None = None) -> Pending[Outcome]:
        """Starts a put, waiting only for room in the window."""
        outcome: Pending[Outcome] = Pending()
        with self._calling(outcome, timeout) as call:
            self._admit(value, call)
        return outcome

    def repeat(self, seq: int, timeout: float | None = None) -> Outcome:
        """Waits again for a put whose outcome was unknown. Putting the value again could double it."""
        outcome: Pending[Outcome] = Pending()
        with self._repeating(seq, outcome, timeout):
            return outcome.result()

    def kept_outcomes(self) -> list[Completed | Refused]:
        """The outcomes kept for this client, in order of seq. Ask before the first put, whose done releases them."""
        return NETWORK.run(self._kept_outcomes())

    def _admit(self, value: object, call: Call) -> None:
        if (admission := self._start(value, call)) is not None:
            cast("Pending[None]", admission).result()


class Reader(PortReader, _Blocking):
    """Takes items from one port. `for` keeps takes outstanding, and runs until the reader is closed."""

    def take(self, timeout: float | None = None) -> Outcome:
        """Takes one item. If the call is interrupted, the next take gets its item."""
        outcome: Pending[Outcome] = Pending()
        with self._calling(outcome, timeout) as call:
            self._start(call)
            return self._claim(call, outcome.result())

    def __iter__(self) -> "Reader":
        return self

    def __next__(self) -> Completed:
        while (found := self._poll()) is not None:
            if isinstance(found, Completed):
                return found
            cast("Pending[None]", found).result()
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
        return Writer(NETWORK.run(self._connection.open(port, options, puts=True)), Pending)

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
        return Reader(NETWORK.run(self._connection.open(port, options, puts=False)), Pending)

    def close(self) -> None:
        """Closes every session that is still open, and then the sockets."""
        NETWORK.close(self._connection.close())

    def __enter__(self) -> "Tidelock":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()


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
