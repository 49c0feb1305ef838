"""Clients that use the HTTP interface in every way that it allows, and record all of it."""

import asyncio
from dataclasses import dataclass
from random import Random
from typing import Any

from .cluster import Cluster
from .record import NO_ANSWER, SETTLED, Exchange, Record
from .wire import Endpoint, now

GRACE_S = 2.75  # An answer is due 750 ms after the timeout. The rest allows for a busy machine.


@dataclass(frozen=True)
class Role:
    """`steady` clients time failovers: they play no tricks, and keep to the surviving side."""

    method: str
    port: str
    clients: int = 1
    window: int = 4
    pause_s: float = 0.05
    steady: bool = False
    spoiled_share: float = 0  # Of items, which then lack the field `n`.
    padded_share: float = 0.01  # Of items, which then have 8 KB.
    bulk: int = 0  # Bytes added to each item, of which the record keeps a checksum. Such a role must stream.
    once: bool = False  # It does one operation, and is from then on known but absent.
    rest_s: float = 0  # Added to each random pause.
    streams: bool = False  # Over gRPC. Such a role must be steady.
    timeout_ms: int = 6000  # Of a steady client.
    shuns: bool = True  # It moves away from a server shortly before that fails.
    hides: bool = False  # It sends nothing, not even a repeat, from the start of a fault until all is well again.
    leaves: bool = False  # It often hangs up or sets a short timeout, and is away for seconds. Half say `stay`.


class Client:
    def __init__(self, cluster: Cluster, record: Record, connector: str, role: Role, name: str, seed: int) -> None:
        self.role = role
        self.stopping = False
        self.last_completed = 0.0
        self.last_refused_sent = 0.0
        self._cluster = cluster
        self._record = record
        self._identity = {"port": f"{connector}/{role.port}", "client": name}
        self._random = Random(f"{seed} {self._identity}")
        self._values: dict[int, dict[str, Any]] = {}
        self._settled: set[int] = set()
        self._settled_through = self._asked_through = 0
        # Some never say done, so that their oldest outcomes can be asked for after every crash.
        self._done_lag = self._random.choice([0, 5, 50, 10**9])

    async def run(self) -> None:
        slots = asyncio.Semaphore(self.role.window)
        seq = 0
        async with asyncio.TaskGroup() as group:
            while await slots.acquire() and not self.stopping and not (self.role.once and seq):
                seq += 1
                self._values[seq] = self._item(seq)
                group.create_task(self._operate(seq, group)).add_done_callback(lambda _: slots.release())
                await asyncio.sleep(self.role.rest_s + self._random.expovariate(1 / self.role.pause_s))

    def _item(self, seq: int) -> dict[str, Any]:
        item: dict[str, Any] = {"id": f"{self._identity['port']} {self._identity['client']} {seq}"}
        if not self._chance(self.role.spoiled_share):
            item["n"] = self._random.randrange(100)
        if self._chance(self.role.padded_share):
            item["pad"] = "é⚓" + self._random.randbytes(4000).hex()
        return item

    async def _operate(self, seq: int, group: asyncio.TaskGroup) -> None:
        tricky = not self.role.steady
        if tricky and self._chance(0.1):
            await asyncio.sleep(0.05)  # Lets successors arrive first.
        if tricky and self._chance(0.1):
            group.create_task(self._ask(seq))
        while seq not in self._settled:
            while self.role.hides and self._record.faults and self._record.faults[-1].recovered > now():
                await asyncio.sleep(0.1)
            await self._ask(seq, hang_up=self._chance(0.5 if self.role.leaves else 0.08 if tricky else 0))
            if seq not in self._settled:
                await asyncio.sleep(self._random.uniform(2, 5) if self.role.leaves else 0.02)
        if tricky and self._chance(0.2):
            earlier = self._random.choice([seq, self._random.randint(1, seq)])
            if earlier in self._settled:
                group.create_task(self._ask(earlier, altered=self.role.method == "put" and self._chance(0.2)))
        if tricky and self._chance(0.03):
            group.create_task(self._send("done", {"done": self._done(), "timeoutMs": 1000}))

    async def _ask(self, seq: int, hang_up: bool = False, altered: bool = False) -> None:
        timeout_ms = self.role.timeout_ms
        if not self.role.steady or (self.role.leaves and not hang_up and self._chance(0.5)):
            timeout_ms = self._random.choice([0, 10, 40, 200, 1000, 1000, 2000, 2000])
        request: dict[str, Any] = {"seq": seq, "timeoutMs": timeout_ms}
        if self.role.method == "put":
            request["value"] = {"altered": seq} if altered else self._values[seq]
        if self._chance(0.5):
            request["done"] = min(self._done(), seq - 1)
        if self.role.leaves and self._chance(0.5):
            request["stay"] = True
        exchange = await self._send(self.role.method, request, hang_up, altered)
        if exchange.status in SETTLED and seq not in self._settled:
            self._settle(seq, exchange)

    def _settle(self, seq: int, exchange: Exchange) -> None:
        self._settled.add(seq)
        while self._settled_through + 1 in self._settled:
            self._settled_through += 1
        if exchange.status == 200:
            self.last_completed = exchange.ended
        elif exchange.request["timeoutMs"] >= 1000:
            self.last_refused_sent = exchange.sent

    async def _send(self, method: str, fields: dict[str, Any], hang_up: bool = False,
                    altered: bool = False) -> Exchange:
        endpoints = self._cluster.endpoints
        # The others mostly avoid failing servers too, or all their windows would be stuck there.
        if self.role.shuns and (self.role.steady or self._chance(0.85)):
            endpoints = [each for each in endpoints if each.name not in self._cluster.shunned] or endpoints
        endpoint = self._random.choice(endpoints)
        request = {**self._identity, **fields}
        patience_s = fields["timeoutMs"] / 1000 + GRACE_S
        if hang_up:
            patience_s = self._random.uniform(0.001, 1.5 if self.role.leaves else 0.04)
        exchange = Exchange(method, request, endpoint.name, now(), float("inf"), NO_ANSWER, {}, hang_up, altered,
                            leaving_s=float("inf"))
        self._record.exchanges.append(exchange)
        # A receipt names only the seq, so it cannot tell a repeat from what was asked before.
        peeking = self.role.leaves and fields.get("seq", 0) > self._asked_through
        self._asked_through = max(self._asked_through, fields.get("seq", 0))
        async with asyncio.TaskGroup() as group:
            if peeking:
                group.create_task(self._note_receipt(exchange, endpoint))
            reply = await endpoint.call(method, request, patience_s, exchange)
            exchange.ended, exchange.status = now(), reply.status
        exchange.answer = {} if reply.status == NO_ANSWER else reply.fields
        if reply.status == NO_ANSWER and not hang_up and len(self._cluster.shunned) > 2:
            await asyncio.sleep(0.5)
        return exchange

    async def _note_receipt(self, exchange: Exchange, endpoint: Endpoint) -> None:
        await asyncio.sleep(0.02)
        reply = await endpoint.call("resume", {**self._identity, "peek": True, "timeoutMs": 200}, 0.5)
        if reply.status == 200 and reply.fields["nextSeq"] <= exchange.request["seq"] <= reply.fields["savedThrough"]:
            exchange.receipt_s = now() - exchange.sent

    def _done(self) -> int:
        return max(0, self._settled_through - self._done_lag)

    def _chance(self, share: float) -> bool:
        return self._random.random() < share
