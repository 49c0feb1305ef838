"""One gRPC stream to one server, with the tasks that read and write it. Owned by the loop."""

import asyncio
from typing import Protocol

import grpc

from tidelock import _ports_pb2 as wire
from tidelock._errors import Code
from tidelock._servers import Servers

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
        self.quiet_ticks = 0
        # On an old connection, and not yet greeted.
        self.unproven = self.channel.grpc.get_state() is grpc.ChannelConnectivity.READY
        self.dropped = False
        self.wake = asyncio.Event()
        self._owner = owner
        self._ping_wanted = False
        self._call = self.channel.call(token)
        servers.spawn(self._read())
        self._writing = servers.spawn(self._write(wire.Request(open=opening)))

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
            self.unproven = False
            while (response := await self._call.read()) is not grpc.aio.EOF and not self.dropped:
                self._owner.on_message(self, response)
            self._owner.on_close(self, None, "the server ended the stream")
        except grpc.aio.AioRpcError as error:
            self._owner.on_close(self, _FINAL_STATUSES.get(error.code()), error.details() or error.code().name)
