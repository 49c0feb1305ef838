"""The servers that one connection knows of, its channels to them, and which have been failing. Owned by the loop."""

import asyncio
import time
from collections.abc import Coroutine, Iterable
from typing import Any

import grpc

from tidelock import _ports_pb2 as wire
from tidelock._options import ClusterOptions
from tidelock._ticker import Ticker

_REDIAL_SECONDS = 0.25
_STANDBY_REDIAL_SECONDS = 10
# A server learns of a request in frames of this size.
_FRAME_BYTES = 16 << 10
_CHANNEL_OPTIONS = (
    ("grpc.max_receive_message_length", 256 << 20),
    ("grpc.enable_retries", 0),
    ("grpc.enable_http_proxy", 0),
    ("grpc.service_config_disable_resolution", 1),
    # Otherwise a new channel would inherit the old one's socket and back-off.
    ("grpc.use_local_subchannel_pool", 1),
    # A fixed window turns off the pings with which gRPC would size it.
    ("grpc.http2.bdp_probe", 0),
    ("grpc.http2.lookahead_bytes", 8 << 20),
    # gRPC closes a connection on which no byte has come for the sum of these. See `Channel.brings_items`.
    ("grpc.keepalive_time_ms", 5_000),
    ("grpc.keepalive_timeout_ms", 5_000),
    # Later versions of gRPC go by this timeout instead.
    ("grpc.http2.ping_timeout_ms", 5_000),
    # Otherwise an idle connection's ping would be held back, and then wait behind the next large put.
    ("grpc.http2.max_pings_without_data", 0),
)


class Channel:
    def __init__(self, address: str, options: ClusterOptions) -> None:
        target = f"dns:///{address}"
        if options.authority_pem is None:
            self.grpc = grpc.aio.insecure_channel(target, _CHANNEL_OPTIONS)
        else:
            credentials = grpc.ssl_channel_credentials(options.authority_pem)
            self.grpc = grpc.aio.secure_channel(target, credentials, _CHANNEL_OPTIONS)
        self.address = address
        self.streams = 0
        self.responses = 0
        # An item may take long to arrive, and only gRPC sees parts of a message. Its keepalive judges such a channel.
        self.brings_items = False
        # Whether its requests may take a while to draw a first word from the server.
        self.sends_large = False
        self._session = self.grpc.stream_stream("/tidelock.v1.Ports/Session", self._encode, wire.Response.FromString)

    def _encode(self, request: wire.Request) -> bytes:
        encoded: bytes = request.SerializeToString()
        self.sends_large |= len(encoded) >= _FRAME_BYTES
        return encoded

    def call(self, token: str) -> Any:
        self.streams += 1
        return self._session(metadata=(("authorization", f"Bearer {token}"),) if token else ())


class Servers:
    def __init__(self, options: ClusterOptions) -> None:
        self.options = options
        self.ticker = Ticker()
        # Leaders whose latest stream was relayed, and when to dial each again.
        self.relayed_to: dict[str, float] = {}
        self._known = dict.fromkeys(options.addresses)
        self._channels: dict[str, Channel] = {}
        self._troubled_at: dict[str, float] = {}
        self._tasks: set[asyncio.Task[None]] = set()

    def spawn(self, work: Coroutine[None, None, None]) -> asyncio.Task[None]:
        """Runs a task that `close` waits for."""
        task = asyncio.create_task(work)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
        return task

    def learn(self, addresses: Iterable[str]) -> None:
        self._known.update(dict.fromkeys(addresses))

    def healthiest_first(self) -> list[str]:
        return sorted(self._known, key=self.is_troubled)

    def is_troubled(self, address: str) -> bool:
        return address in self._troubled_at

    def is_connected(self, address: str) -> bool:
        return address in self._channels and self._channels[address].grpc.get_state() is grpc.ChannelConnectivity.READY

    def may_dial(self, address: str) -> bool:
        since = self._troubled_at.get(address)
        return since is None or address in self._channels or time.monotonic() - since >= _REDIAL_SECONDS

    def answered(self, address: str) -> None:
        self._troubled_at.pop(address, None)

    def silent(self, address: str) -> None:
        self._troubled_at[address] = time.monotonic()

    def channel(self, address: str) -> Channel:
        if address not in self._channels:
            self._channels[address] = Channel(address, self.options)
        return self._channels[address]

    def broken(self, channel: Channel) -> None:
        """The next stream dials afresh, and so escapes gRPC's back-off. The channel's other streams may run on."""
        address = channel.address
        if self._channels.get(address) is channel:
            # A first failure may be that of an old socket alone, so only further ones to connect make it wait.
            waits = self.is_troubled(address) and not self.is_connected(address)
            del self._channels[address]
            self._troubled_at[address] = time.monotonic() - (0 if waits else _REDIAL_SECONDS)

    def connect_ahead(self, address: str) -> None:
        """Shakes hands with a server that will soon be needed."""
        self._discard_if_failed(address)
        self.answered(address)
        self.channel(address).grpc.get_state(try_to_connect=True)

    def stand_by(self, address: str) -> None:
        """Keeps a connection ready to a server that a failover would need. Call it every few seconds."""
        self._discard_if_failed(address)
        since = self._troubled_at.get(address)
        if since is None or time.monotonic() - since >= _STANDBY_REDIAL_SECONDS:
            self.connect_ahead(address)

    def _discard_if_failed(self, address: str) -> None:
        channel = self._channels.get(address)
        if channel is not None and channel.grpc.get_state() is grpc.ChannelConnectivity.TRANSIENT_FAILURE:
            self.broken(channel)
            self._close_if_unused(channel)

    def leave(self, channel: Channel) -> None:
        channel.streams -= 1
        self._close_if_unused(channel)

    def _close_if_unused(self, channel: Channel) -> None:
        if channel.streams == 0 and self._channels.get(channel.address) is not channel:
            self.spawn(channel.grpc.close())

    async def close(self) -> None:
        while self._channels:
            self.spawn(self._channels.popitem()[1].grpc.close())
        await asyncio.gather(*self._tasks, return_exceptions=True)
