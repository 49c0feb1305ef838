"""HTTP/1.1 with kept connections, where the caller decides when to hang up."""

import asyncio
import json
import time
from dataclasses import dataclass, field
from typing import Any
from urllib.parse import urlsplit

from .record import NO_ANSWER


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

    async def call(self, method: str, request: dict[str, Any], patience_s: float = 10) -> Reply:
        return await self.send(f"POST /v1/{method}", json.dumps(request).encode(), patience_s)

    async def send(self, line: str, body: bytes = b"", patience_s: float = 10, header: str = "") -> Reply:
        head = f"{line} HTTP/1.1\r\nHost: {self._url.netloc}\r\n{header}Content-Length: {len(body)}\r\n\r\n"
        try:
            return await asyncio.wait_for(self._exchange(head.encode() + body), patience_s)
        except (OSError, EOFError, asyncio.TimeoutError):
            return Reply(NO_ANSWER)

    def close(self) -> None:
        while self._idle:
            self._idle.pop()[1].close()

    async def _exchange(self, message: bytes) -> Reply:
        while self._idle and (self._idle[-1][0].at_eof() or self._idle[-1][1].is_closing()):
            self._idle.pop()[1].close()
        if self._idle:
            reader, writer = self._idle.pop()
        else:
            reader, writer = await asyncio.open_connection(self._url.hostname, self._url.port)
        try:
            writer.write(message)
            reply = await _read_reply(reader)
        except BaseException:
            writer.close()
            raise
        if reply.headers.get("connection") == "close":
            writer.close()
        else:
            self._idle.append((reader, writer))
        return reply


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
