"""A client that goes through the Python library, and so through gRPC. The library finds leaders and repeats for it."""

import importlib
import zlib
from typing import Any

from .clients import Client
from .cluster import Stuck
from .record import NO_ANSWER, Exchange
from .wire import now

ANY_SERVER = "gRPC"  # No fault names it, so a request is never excused for being at a failing server.


def _abridged(item: dict[str, Any]) -> dict[str, Any]:
    return {**item, "bulk": zlib.crc32(item["bulk"].encode())} if "bulk" in item else item


class StreamingClient(Client):
    _session: Any

    async def run(self) -> None:
        library = importlib.import_module("tidelock.aio")
        async with library.connect([entry["address"] for entry in self._cluster.servers().values()]) as connection:
            open_session = connection.writer if self.role.method == "put" else connection.reader
            self._session = await open_session(self._identity["port"], self._identity["client"])
            await super().run()

    async def _ask(self, seq: int, hang_up: bool = False, altered: bool = False) -> None:
        request: dict[str, Any] = {**self._identity, "seq": seq, "timeoutMs": self.role.timeout_ms}
        exchange = Exchange(self.role.method, request, ANY_SERVER, now(), float("inf"), NO_ANSWER, {})
        self._record.exchanges.append(exchange)
        if self.role.method == "put":
            item = self._values[seq]
            if self.role.bulk:
                item = {**item, "bulk": self._random.randbytes(self.role.bulk // 2).hex()}
            request["value"] = _abridged(item)
            outcome = await self._session.put(item, self.role.timeout_ms / 1000)
        else:
            outcome = await self._session.take(self.role.timeout_ms / 1000)
        exchange.ended = now()
        kind = type(outcome).__name__.lower()
        if kind == "unknown" or outcome.seq != seq:
            raise Stuck(f"{request} ended as {outcome}")
        if kind == "refused":
            exchange.status, exchange.answer = 409, {"outcome": kind, "reason": outcome.reason}
        else:
            exchange.status, exchange.answer = 200, {"outcome": kind, "step": f"{outcome.step:x}"}
            if self.role.method == "take":
                exchange.answer["value"] = _abridged(outcome.item.parse())
                self._session.acknowledge(seq)
        self._settle(seq, exchange)
