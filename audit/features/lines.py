"""One client at one partition's port, over HTTP. It hangs up, repeats and resumes, and checks what it is told."""

import asyncio
from dataclasses import dataclass, field
from random import Random
from typing import Any

from blackbox.cluster import Cluster, Stuck
from blackbox.record import NO_ANSWER, Finding
from blackbox.wire import Reply, now

from .record import Json, Op

_AGAIN = (NO_ANSWER, 429, 503)
PATIENCE_S = 240


@dataclass
class Scene:
    """A cluster, and what its clients have seen."""

    cluster: Cluster
    random: Random
    large: float  # The share of items that have tens of kilobytes.
    ops: list[Op] = field(default_factory=list)

    def report(self, rule: str, text: str) -> None:
        print(f"  ! [{rule}] {text[:600]}", flush=True)
        self.cluster.findings.append(Finding(rule, text))

    async def once(self, method: str, request: Json, patience_s: float) -> Reply:
        """Through any server, though mostly not one that is failing."""
        endpoints = self.cluster.endpoints
        if self.random.random() < 0.85:
            endpoints = [each for each in endpoints if each.name not in self.cluster.shunned] or endpoints
        return await self.random.choice(endpoints).call(method, request, patience_s)

    async def ask(self, method: str, request: Json, patience_s: float = 5) -> Reply:
        """Repeats the request until it has a verdict."""
        deadline = now() + PATIENCE_S
        while (reply := await self.once(method, request, patience_s)).status in _AGAIN:
            if now() > deadline:
                raise Stuck(f"{method} {str(request)[:200]} still gets {reply.status} {reply.body[:300]!r}")
            await asyncio.sleep(0.2)
        return reply

    async def must(self, method: str, request: Json, patience_s: float = 5) -> Json:
        reply = await self.ask(method, request, patience_s)
        if reply.status != 200:
            raise Stuck(f"{method} {str(request)[:200]} got {reply.status} {reply.body[:300]!r}")
        return reply.fields


class Line:
    def __init__(self, scene: Scene, connector: str, port: str, client: str) -> None:
        self._scene = scene
        self._where = connector, port, client
        self._identity: Json = {"port": f"{connector}/{port}", "client": client}
        self._next = 0
        self._kept: list[Op] = []  # The last batch, for which it has not said `done`.
        self._seek: Json = {}

    async def put(self, values: list[Any]) -> list[Op]:
        return await self._operate("put", values)

    async def take(self, count: int) -> list[Op]:
        return await self._operate("take", [None] * count)

    async def seek(self, to: object, modulus: int) -> Reply:
        """From then on it gets the items whose `n` is a multiple of `modulus`."""
        reply = await self._restart("seek", {"to": to} | ({"where": f"value.value.n % {modulus} == 0"}
                                                          if modulus > 1 else {}))
        if reply.status == 200:
            self._seek = {"at": now(), "offset": reply.fields["offset"], "modulus": modulus}
        return reply

    async def forget(self) -> None:
        # The repeat of a `forget` that has worked gets 412.
        await self._scene.ask("forget", self._identity)

    async def _restart(self, method: str, fields: Json) -> Reply:
        """Names the generation that it replaces, so that a late copy does nothing."""
        while True:
            self._identity.pop("generation", None)
            known = await self._scene.must("resume", {**self._identity, "peek": True})
            self._identity["generation"] = known["generation"]
            reply = await self._scene.once(method, self._identity | fields, 5)
            if reply.status == 200:
                if self._next not in (0, reply.fields["nextSeq"]):
                    self._scene.report("outcomes", f"{self._where} is at {self._next}, but {method}: {reply.fields}")
                self._identity["generation"], self._next = reply.fields["generation"], reply.fields["nextSeq"]
                return reply
            if reply.status not in (*_AGAIN, 412):
                # An earlier try may still act, so only a new generation settles where the cursor is.
                return reply
            await asyncio.sleep(0.2)

    async def _operate(self, op: str, values: list[Any]) -> list[Op]:
        random = self._scene.random
        if not self._next or random.random() < 0.02:
            if (reply := await self._restart("resume", {})).status != 200:
                raise Stuck(f"resume of {self._where} got {reply.status} {reply.fields}")
        if self._kept and random.random() < 0.1:
            await self._repeat()
        first, sent = self._next, now()
        timeout_ms = random.choice([0, 20, 300, 1000, 1000])
        settled: list[Op] = []
        while len(settled) < len(values):
            rest = values[len(settled):]
            request = self._request(op, first + len(settled), rest, timeout_ms) | {"done": first - 1}
            patience_s = random.uniform(0.001, 0.05) if random.random() < 0.05 else timeout_ms / 1000 + 3
            reply = await self._scene.once(op, request, patience_s)
            if reply.status not in (200, 207, *_AGAIN) or now() > sent + PATIENCE_S:
                raise Stuck(f"{str(request)[:300]} got {reply.status} {reply.body[:300]!r} after {now() - sent:.0f} s")
            for value, entry in zip(rest, reply.fields.get("outcomes", [])):
                if "error" in entry:
                    raise Stuck(f"{str(request)[:300]} got {entry}")
                if entry["outcome"] == "unknown":
                    break
                settled.append(Op(op, *self._where, entry["seq"], entry.get("value", value), sent, now(),
                                  entry.get("step"), entry.get("reason", ""), self._seek))
                self._scene.ops.append(settled[-1])
                if entry.get("reason") == "timeout" and now() < sent + timeout_ms / 1000 - 0.002:
                    self._scene.report("outcomes", f"refused before its {timeout_ms} ms: {settled[-1]}")
            if len(settled) < len(values):
                await asyncio.sleep(0.05)
        self._next, self._kept = first + len(values), settled
        return settled

    async def _repeat(self) -> None:
        first = self._kept[0]
        request = self._request(first.op, first.seq, [op.value for op in self._kept], 500)
        reply = await self._scene.once(first.op, request, 3)
        if reply.status not in (200, 207, *_AGAIN):
            self._scene.report("outcomes", f"the repeat of {first} got {reply.status} {reply.fields}")
        for op, entry in zip(self._kept, reply.fields.get("outcomes", [])):
            told = entry.get("step"), entry.get("reason", ""), entry.get("value", op.value)
            if entry.get("outcome") != "unknown" and told != (op.step, op.reason, op.value):
                self._scene.report("outcomes", f"the repeat of {op} got {entry}")

    def _request(self, op: str, seq: int, values: list[Any], timeout_ms: int) -> Json:
        batch: Json = {"values": values} if op == "put" else {"count": len(values)}
        return self._identity | batch | {"seq": seq, "timeoutMs": timeout_ms}
