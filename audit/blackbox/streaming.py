"""A client that goes through the Python library, and so through gRPC. The library finds leaders and repeats for it."""

import asyncio
import importlib
import zlib
from typing import Any

from .clients import Client
from .cluster import Stuck
from .record import NO_ANSWER, Exchange
from .tap import Tap, tap_of
from .waiting import expiry
from .wire import now

ANY_SERVER = "gRPC"  # No fault names it, so a request is never excused for being at a failing server.


def _abridged(item: dict[str, Any]) -> dict[str, Any]:
    return {**item, "bulk": zlib.crc32(item["bulk"].encode())} if "bulk" in item else item


class StreamingClient(Client):
    _session: Any
    _tap: Tap
    _items: dict[int, Any]  # Completed takes, by seq, that the library gave to a later take's caller.
    _callers = 0  # Of takes, that wait in the library.
    _unknown = 0  # Operations that go on without their callers.

    async def run(self) -> None:
        self._items = {}
        library = importlib.import_module("tidelock.aio")
        self._tap = tap_of(self._identity["port"], self._identity["client"])
        async with library.connect([entry["address"] for entry in self._cluster.servers().values()]) as connection:
            open_session = connection.writer if self.role.method == "put" else connection.reader
            self._session = await open_session(self._identity["port"], self._identity["client"])
            await super().run()

    async def _ask(self, seq: int, hang_up: bool = False, altered: bool = False) -> None:
        # The library numbers the calls, and hands a take whose outcome was unknown to the next one.
        while self._session.next_seq < seq or self._unknown or self._is_overdue():
            await asyncio.sleep(0.005)
        exchange = self._tap.begun[seq] = self._begin(seq, self.role.timeout_ms)
        if self.role.method == "put":
            item = self._values[seq]
            if self.role.bulk:
                item = {**item, "bulk": self._random.randbytes(self.role.bulk // 2).hex()}
            exchange.request["value"] = _abridged(item)
            self._end(exchange, await self._session.put(item, self.role.timeout_ms / 1000))
        else:
            await self._take(exchange)
        if exchange.status == 503:
            self._unknown += 1
            exchange = await self._learn_outcome(exchange)
            self._unknown -= 1
        self._tap.forget(seq)
        self._settle(seq, exchange)

    async def _take(self, exchange: Exchange) -> None:
        """A caller may get the item of an earlier take that was unknown. Its own take is then unknown."""
        self._callers += 1
        outcome = await self._session.take(self.role.timeout_ms / 1000)
        self._callers -= 1
        earlier = self._tap.begun.get(outcome.seq)
        if earlier and earlier.status == 503 and hasattr(outcome, "item") and outcome.seq not in self._items:
            self._items[outcome.seq] = outcome
            exchange.ended, exchange.status = now(), 503
            exchange.answer = {"outcome": "unknown", "reason": f"its caller got the item of take {outcome.seq}"}
        else:
            self._end(exchange, outcome)

    def _is_overdue(self) -> bool:
        return bool(self._tap.begun) and expiry(next(iter(self._tap.begun.values()))) < now()

    async def _learn_outcome(self, unknown: Exchange) -> Exchange:
        """The library repeats by itself, with no time left. It tells no caller of such a take's refusal."""
        seq = unknown.request["seq"]
        while seq not in self._tap.reasons or self._settled_through < seq - 1:
            await asyncio.sleep(0.005)
        exchange = self._begin(seq, 0)
        exchange.request = {**unknown.request, "timeoutMs": 0}
        if self.role.method == "put":
            self._end(exchange, await self._session.repeat(seq))
        elif reason := self._tap.reasons[seq]:
            exchange.ended, exchange.status, exchange.answer = now(), 409, {"outcome": "refused", "reason": reason}
        else:
            while self._callers and seq not in self._items:
                await asyncio.sleep(0.005)
            self._end(exchange, self._items.pop(seq) if seq in self._items else await self._session.take())
        return exchange

    def _begin(self, seq: int, timeout_ms: int) -> Exchange:
        request: dict[str, Any] = {**self._identity, "seq": seq, "timeoutMs": timeout_ms}
        exchange = Exchange(self.role.method, request, ANY_SERVER, now(), float("inf"), NO_ANSWER, {},
                            leaving_s=float("inf"))
        self._record.exchanges.append(exchange)
        return exchange

    def _end(self, exchange: Exchange, outcome: Any) -> None:
        exchange.ended = now()
        if outcome.seq != exchange.request["seq"]:
            raise Stuck(f"{exchange.request} ended as {outcome}")
        kind = type(outcome).__name__.lower()
        if kind != "completed":
            exchange.status = 409 if kind == "refused" else 503
            exchange.answer = {"outcome": kind, "reason": outcome.reason}
            return
        exchange.status, exchange.answer = 200, {"outcome": kind, "step": f"{outcome.step:x}"}
        if self.role.method == "take":
            exchange.answer["value"] = _abridged(outcome.item.parse())
            self._session.acknowledge(outcome.seq)
