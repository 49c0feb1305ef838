"""One gRPC stream to one server, with the tasks that read and write it. Owned by the loop."""

import asyncio
from typing import Protocol

import grpc

from tidelock import _ports_pb2 as wire
from tidelock._errors import Code
from tidelock._servers import Servers
from tidelock._ticker import ticks

PING_TICKS = ticks(0.2)
# How long the first part of a slow response may take.
_FIRST_BYTES_TICKS = ticks(1)

_FINAL_STATUSES = {
    grpc.StatusCode.UNAUTHENTICATED: Code.UNAUTHENTICATED,
    grpc.StatusCode.PERMISSION_DENIED: Code.FORBIDDEN,
    grpc.StatusCode.INVALID_ARGUMENT: Code.BAD_REQUEST,
}


class Owner(Protocol):
    def next_request(self, stream: "Stream") -> wire.Request | None:
        """The stream can carry another message."""

    def on_message(self, stream: "Stream", response: wire.Response) -> None:
        """The server has sent a response."""

    def on_close(self, stream: "Stream", final: Code | None, cause: str) -> None:
        """The stream has ended. `final` is set if another would fare no better."""


class Stream:
    def __init__(self, owner: Owner, servers: Servers, address: str, opening: wire.Open) -> None:
        token = servers.options.token_for(address)
        self.address = address
        self.channel = servers.channel(address)
        self.channel.brings_items |= opening.HasField("feed")
        # A crowded server asks for rarer pings. So many ticks after each message then do not count as quiet.
        # An answered ping grants them all, and each other message takes one away, so a busy stream has none.
        self._advised_ticks = self._grace_ticks = self.grace_left = 0
        # Since its last message, and those of them since any on its connection.
        self.quiet_ticks = self.still_ticks = 0
        # On an old connection, and not yet greeted.
        self.unproven = servers.is_connected(address)
        self.connected = self.unproven
        self.dropped = False
        # The other copies, as its server named them. They tell one server from another, whatever its address.
        self.fallbacks: set[str] = set()
        # Other addresses that have led to its server during this transfer.
        self.aliases: set[str] = set()
        # Whether things have gone on arriving on its connection since it became quiet.
        self._behind_transfer = False
        self.wake = asyncio.Event()
        self._owner = owner
        self._ping_wanted = False
        self._responses = 0
        self._call = self.channel.call(token)
        servers.spawn(self._read())
        self._writing = servers.spawn(self._write(wire.Request(open=opening)))

    def heard(self, response: wire.Response) -> None:
        if response.ping_after_ms:
            self._advised_ticks = ticks(response.ping_after_ms / 1000) - PING_TICKS
        self._grace_ticks = max(0, self._advised_ticks if self.quiet_ticks >= PING_TICKS else self._grace_ticks - 1)
        self.quiet_ticks, self.still_ticks, self.grace_left = 0, 0, self._grace_ticks

    def is_crowded(self) -> bool:
        return self._advised_ticks > 0

    def stayed_quiet(self) -> None:
        moved, self._responses = self._responses != self.channel.responses, self.channel.responses
        self.still_ticks = 1 if moved else self.still_ticks + 1
        self._behind_transfer = self.quiet_ticks >= PING_TICKS and (self._behind_transfer or moved)
        self.quiet_ticks += 1

    def may_be_behind_transfer(self) -> bool:
        return self._behind_transfer or self.channel.brings_items

    def may_be_in_transfer(self) -> bool:
        return self.may_be_behind_transfer() or self.channel.sends_large or self.quiet_ticks < _FIRST_BYTES_TICKS

    def is_better_than(self, other: wire.Opened) -> bool:
        """Moving to the same server under another address would only start a transfer again."""
        return self.may_be_in_transfer() and self.fallbacks == set(other.fallbacks)

    def ping(self) -> None:
        self._ping_wanted = True
        self.wake.set()

    def cancel(self) -> None:
        """The reading task lives until gRPC has ended the call, so that closing a connection waits for that."""
        self.dropped = True
        self._call.cancel()
        self._writing.cancel()

    async def _write(self, request: wire.Request | None) -> None:
        try:
            while not self.dropped:
                if request is None:
                    await self.wake.wait()
                else:
                    await self._call.write(request)
                self.wake.clear()
                request = self._owner.next_request(self)
                if self._ping_wanted:
                    self._ping_wanted = False
                    request = request or wire.Request()
                    request.ping = True
        except (grpc.RpcError, grpc.aio.BaseError, asyncio.InvalidStateError):
            return  # The reading task reports why the stream ended.

    async def _read(self) -> None:
        try:
            await self._call.initial_metadata()
            self.unproven, self.connected = False, True
            while (response := await self._call.read()) is not grpc.aio.EOF and not self.dropped:
                self.channel.responses += 1
                self._owner.on_message(self, response)
            self._owner.on_close(self, None, "the server ended the stream")
        except grpc.aio.AioRpcError as error:
            self._owner.on_close(self, _FINAL_STATUSES.get(error.code()), error.details() or error.code().name)
