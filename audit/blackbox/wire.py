"""HTTP/1.1 with kept connections, where the caller decides when to hang up."""

import asyncio
import json
import time
from dataclasses import dataclass, field
from typing import Any
from urllib.parse import urlsplit

from .record import NO_ANSWER, Exchange
from .sockets import unread_bytes

_LOOK_S = 0.2


@dataclass
class Reply:
    status: int
    body: bytes = b""
    headers: dict[str, str] = field(default_factory=dict)

    @property
    def fields(self) -> dict[str, Any]:
        try:
            return dict(json.loads(self.body))
        except (ValueError, TypeError, RecursionError):
            return {"notJson": self.body[:200].decode(errors="replace")}


class Endpoint:
    def __init__(self, name: str, url: str) -> None:
        self.name = name
        self._url = urlsplit(url)
        self._idle: list[tuple[asyncio.StreamReader, asyncio.StreamWriter]] = []

    async def call(self, method: str, request: dict[str, Any], patience_s: float = 10,
                   noted: Exchange | None = None) -> Reply:
        """An admin change is meant for its subject as it is, so it is sent again with the version that a 412 tells."""
        reply = await self.send(f"POST /v1/{method}", json.dumps(request).encode(), patience_s, noted=noted)
        if reply.status == 412 and "ifVersion" in reply.fields:
            return await self.call(method, request | {"ifVersion": reply.fields["ifVersion"]}, patience_s, noted)
        return reply

    async def send(self, line: str, body: bytes = b"", patience_s: float = 10, header: str = "",
                   noted: Exchange | None = None) -> Reply:
        """`noted` learns when the request left, and when the server read it."""
        head = f"{line} HTTP/1.1\r\nHost: {self._url.netloc}\r\n{header}Content-Length: {len(body)}\r\n\r\n"
        try:
            async with asyncio.timeout(patience_s):  # `wait_for` can swallow its task's cancellation.
                return await self._exchange(head.encode() + body, noted)
        except (OSError, EOFError, asyncio.TimeoutError):
            return Reply(NO_ANSWER)

    def close(self) -> None:
        while self._idle:
            self._idle.pop()[1].close()

    async def _exchange(self, message: bytes, noted: Exchange | None) -> Reply:
        while self._idle and (self._idle[-1][0].at_eof() or self._idle[-1][1].is_closing()):
            self._idle.pop()[1].close()
        if self._idle:
            reader, writer = self._idle.pop()
        else:
            reader, writer = await asyncio.open_connection(self._url.hostname, self._url.port)
        try:
            writer.write(message)
            if noted:
                _follow(noted, writer, looks=False)
            reply = await _read_reply(reader)
        except BaseException:
            writer.close()
            raise
        if reply.headers.get("connection") == "close":
            writer.close()
        else:
            self._idle.append((reader, writer))
        return reply


def _follow(exchange: Exchange, writer: asyncio.StreamWriter, looks: bool = True) -> None:
    """On loopback, bytes that the system has taken are in the server's socket. Looks there until they are read."""
    if exchange.ended < now() or writer.is_closing():
        return
    if not writer.transport.get_write_buffer_size():
        since_s = now() - exchange.sent
        exchange.leaving_s = min(exchange.leaving_s, since_s)
        if looks:
            unread = unread_bytes(writer.get_extra_info("sockname"), writer.get_extra_info("peername"))
            if not unread:
                exchange.read_s = None if unread is None else now() - exchange.sent
                return
            exchange.unread_s = since_s
    asyncio.get_running_loop().call_later(_LOOK_S, _follow, exchange, writer)


async def _read_reply(reader: asyncio.StreamReader) -> Reply:
    first, *lines = (await reader.readuntil(b"\r\n\r\n")).decode().strip().split("\r\n")
    headers = {name.lower(): text.strip() for name, _, text in (line.partition(":") for line in lines)}
    body = await reader.readexactly(int(headers.get("content-length", 0)))
    if headers.get("transfer-encoding") == "chunked":
        while size := int(await reader.readline(), 16):
            body += (await reader.readexactly(size + 2))[:-2]
        await reader.readline()
    return Reply(int(first.split()[1]), body, headers)


def now() -> float:
    return time.monotonic()
