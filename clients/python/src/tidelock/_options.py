"""How to reach a cluster, and who a session is. Both check what the caller gave."""

import ipaddress
import os
import re
import ssl
import uuid
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path

from tidelock import _ports_pb2 as wire
from tidelock._errors import Code, TidelockError

MAX_WINDOW = 32_768
CONNECT_TIMEOUT_SECONDS = 10.0

Token = str | Callable[[], str]


class ClusterOptions:
    def __init__(
        self, addresses: str | Sequence[str] | None, authority: str | Path | None, token: Token | None, timeout: float
    ) -> None:
        if addresses is None:
            addresses = os.environ.get("TIDELOCK_CLUSTER") or "127.0.0.1:7400"
        listed = addresses.split(",") if isinstance(addresses, str) else addresses
        self.addresses = [address.strip() for address in listed if address.strip()]
        if not self.addresses:
            raise ValueError("a cluster needs at least one address, as HOST:PORT")
        for address in self.addresses:
            parts = re.fullmatch(r"(?:\[[^\]]+\]|[^\s:/]+):([0-9]+)", address)
            if parts is None or int(parts[1]) > 65_535:
                raise ValueError(f"'{address}' is not HOST:PORT")
        authority = os.environ.get("TIDELOCK_CA") if authority is None else authority
        self.authority_pem = _read_authority(Path(authority)) if authority else None
        token = os.environ.get("TIDELOCK_TOKEN", "") if token is None else token
        self.token: Token = _clean(token) if isinstance(token, str) else token
        for address in self.addresses:
            if self.token and not self._is_private(address):
                advice = "set TIDELOCK_CA, or the authority, to the cluster's ca.pem"
                raise ValueError(f"the token would travel to {address} in clear text: {advice}")
        self.connect_timeout = timeout

    def token_for(self, address: str) -> str:
        """A server may name any address. One without TLS that is not on loopback is dialled without the token."""
        return self.fetch_token() if self.token and self._is_private(address) else ""

    def fetch_token(self) -> str:
        try:
            return self.token if isinstance(self.token, str) else _clean(self.token())
        except Exception as error:
            raise TidelockError(Code.UNAUTHENTICATED, f"the token supplier failed: {error!r}") from error

    def _is_private(self, address: str) -> bool:
        """Whether nobody on the network can read what is sent there. A name other than localhost may lead anywhere."""
        host = address.rpartition(":")[0].removeprefix("[").removesuffix("]")
        if self.authority_pem is not None or host.lower() == "localhost":
            return True
        try:
            return ipaddress.ip_address(host).is_loopback
        except ValueError:
            return False


def _clean(token: str) -> str:
    if not re.fullmatch("[!-~]*", token.strip()):
        raise ValueError("the token has a space or a character that is not ASCII")
    return token.strip()


def _read_authority(path: Path) -> bytes:
    try:
        # gRPC would only log a bad file, and fail each dial.
        ssl.create_default_context(cafile=path)
        return path.read_bytes()
    except OSError as error:
        raise ValueError(f"cannot read a PEM certificate from {path}: {error}") from error


class SessionOptions:
    def __init__(
        self,
        client: str | None,
        starting_at: int | None,
        window: int,
        keep_outcomes: bool,
        partitions: Iterable[int] | None = None,
    ) -> None:
        self.partitions = None if partitions is None else sorted(set(partitions))
        if self.partitions is not None and (not self.partitions or self.partitions[0] < 0):
            raise ValueError(f"a session needs partitions, which count from 0, and not {self.partitions}")
        if client == "":
            raise ValueError("a client's name cannot be empty")
        if starting_at is not None and starting_at < 1:
            raise ValueError(f"seq starts at 1, so it cannot be {starting_at}")
        if not 1 <= window <= MAX_WINDOW:
            raise ValueError(f"the window must be from 1 to {MAX_WINDOW}, not {window}")
        self.client = client or f"tmp-{uuid.uuid4()}"
        self.forget_on_close = client is None and not keep_outcomes
        self.resume = client is not None and not keep_outcomes
        self.is_named = client is not None
        self.starting_at = starting_at
        self.window = window
        self.keep_outcomes = keep_outcomes
        self.accepts_feeds = not keep_outcomes
        self.ephemeral = False
        # Whether the name's numbers begin at a random one.
        self.renumbers = False
        self.seek: wire.Seek | None = None
        # Whether its caller has stopped waiting for the opening.
        self.given_up = False

    def replays_at(self, port: str) -> bool:
        """Whether a shared writer's numbers may be those of puts that another count or key would send elsewhere."""
        return self.keep_outcomes and bool(self.starting_at) and self.partitions is None and "@" not in port

    def may_end(self, other: "SessionOptions") -> bool:
        """Whether both resume one name, at some partition that they share."""
        apart = self.partitions and other.partitions and set(self.partitions).isdisjoint(other.partitions)
        return self.resume and other.resume and self.client == other.client and not apart

    @staticmethod
    def for_worker() -> "SessionOptions":
        """The cluster erases such a name by itself. A feed would leave handlers idle while a follower catches up."""
        options = SessionOptions(None, None, MAX_WINDOW, False)
        options.client = f"tmp-ephemeral-{uuid.uuid4()}"
        options.accepts_feeds = False
        options.ephemeral = True
        return options
