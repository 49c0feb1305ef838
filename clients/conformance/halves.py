"""A stand-in for a connector `two` with two partitions, each of which a test can stall or end."""

import json
import queue
import threading
import time
from collections import defaultdict, deque
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass, field
from itertools import count
from typing import Any

import grpc
from tidelock import _ports_pb2 as wire
from tidelock._routing import key_hash

_EPOCH = 7
# What picks a partition at each of its put ports. Any other port is for takes.
_PUT_PORTS = {"in": wire.Partitioning.ITEM, "ask": wire.Partitioning.ITEM, "result": wire.Partitioning.TICKET}


def key_of(partition: int) -> int:
    return next(key for key in count() if key_hash(key) * 2 >> 32 == partition)


@dataclass
class Port:
    """One partition's port. Its stream looks at these every few milliseconds."""

    items: deque[bytes] = field(default_factory=deque)
    # While it is set, a stream is not opened, and one that is open gets no answers.
    stalled: bool = False
    # While it is set, only puts get none.
    stalls_puts: bool = False
    # How long each refusal takes.
    refusal_seconds: float = 0
    # It ends every stream.
    error: wire.Error | None = None
    # The next stream to see it is sent away, as by a failover.
    redirects: bool = False
    puts: dict[int, Any] = field(default_factory=dict)
    openings: list[wire.Open] = field(default_factory=list)
    takes: int = 0
    # Whether a take has come to a stream, or waited there, while it was stalled.
    holds_take: bool = False
    # By client and seq, the item of each take that is settled, or None for a refusal. A repeat gets the same.
    kept: dict[tuple[str, int], bytes | None] = field(default_factory=dict)
    lock: threading.Lock = field(default_factory=threading.Lock)
    done: int = 0
    forgotten: bool = False


class Halves:
    def __init__(self) -> None:
        self.saves_requests = False
        self._ports: defaultdict[str, Port] = defaultdict(Port)

    def port(self, partition: int, name: str) -> Port:
        return self._ports[f"two@{partition}/{name}"]

    def give(self, partition: int, name: str, *items: object) -> None:
        self.port(partition, name).items.extend(json.dumps(item).encode() for item in items)

    def give_job(self, partition: int, serial: int, job: object, lapsed: bool = False, lease_ms: int = 60_000) -> None:
        ticket = f"{serial}-{lapsed << 63 | 1 << 60 | partition:x}-{lease_ms}"
        self.give(partition, "work", {"ticket": ticket, "attempt": 1 + lapsed, "job": job})

    def reports(self, partition: int, kind: str) -> list[Any]:
        return [report for report in list(self.port(partition, "result").puts.values()) if kind in report]

    def serve(self, requests: Iterator[wire.Request], context: grpc.ServicerContext) -> Iterator[wire.Response]:
        opening = next(requests).open
        name = opening.port.partition("/")[2]
        if "@" not in opening.port:
            by = _PUT_PORTS.get(name, wire.Partitioning.WRITER)
            divided = wire.Partitioning(count=2, epoch=_EPOCH, is_put_port=name in _PUT_PORTS, by=by)
            yield wire.Response(error=wire.Error(code=wire.Error.BAD_REQUEST, partitioning=divided))
            return
        port = self._ports[opening.port]
        if port.stalled:
            return
        port.openings.append(opening)
        if port.error is not None:
            yield wire.Response(error=port.error)
            return
        opened = wire.Opened(is_put_port=name in _PUT_PORTS, next_seq=1, saves_requests=self.saves_requests)
        opened.saved_through = 0
        yield wire.Response(opened=opened)
        yield from _Stream(port, opening.client, requests).answers(context)


class _Stream:
    def __init__(self, port: Port, client: str, requests: Iterator[wire.Request]) -> None:
        self._port, self._client = port, client
        self._heard: queue.SimpleQueue[wire.Request] = queue.SimpleQueue()
        self._puts: list[int] = []
        # Each with whether it has a timeout, which passes at once.
        self._takes: deque[tuple[int, bool]] = deque()
        threading.Thread(target=self._listen, args=[requests], daemon=True).start()

    def answers(self, context: grpc.ServicerContext) -> Iterator[wire.Response]:
        port = self._port
        while context.is_active():
            request = wire.Request()
            with suppress(queue.Empty):
                request = self._heard.get(timeout=0.005)
            self._note(request)
            if port.error is not None or (request.forget and not port.stalled):
                yield wire.Response(error=port.error or wire.Error(code=wire.Error.FORGOTTEN))
                return
            if port.redirects:
                port.redirects = False
                yield wire.Response(redirect=wire.Redirect())
                return
            if port.stalled:
                port.holds_take |= bool(self._takes)
            elif (answer := self._answer(request)).ByteSize() or request.ping:
                yield answer

    def _listen(self, requests: Iterator[wire.Request]) -> None:
        with suppress(grpc.RpcError):
            for request in requests:
                self._heard.put(request)

    def _note(self, request: wire.Request) -> None:
        self._port.done = max(self._port.done, request.done)
        self._port.forgotten |= request.forget
        for puts in request.puts:
            self._port.puts.update(enumerate(map(json.loads, puts.values), puts.first_seq))
            self._puts += range(puts.first_seq, puts.first_seq + len(puts.values))
        for takes in request.takes:
            self._port.takes += takes.count
            is_timed = takes.HasField("timeout_ms")
            self._takes += [(seq, is_timed) for seq in range(takes.first_seq, takes.first_seq + takes.count)]
        if request.cancel:
            self._takes = deque((seq, True) for seq, _ in self._takes)

    def _answer(self, request: wire.Request) -> wire.Response:
        saved_through = max((takes.first_seq + takes.count - 1 for takes in request.takes), default=0)
        answer = wire.Response(done_saved=request.done, saved_through=saved_through)
        while self._puts and not self._port.stalls_puts:
            answer.completed.add(first_seq=self._puts.pop(0), steps=[1])
        while self._takes and self._settle(*self._takes[0]):
            seq, _ = self._takes.popleft()
            if (item := self._port.kept[self._client, seq]) is None:
                time.sleep(self._port.refusal_seconds)
                answer.not_completed.add(seq=seq, refused="timeout")
            else:
                answer.completed.add(first_seq=seq, steps=[1], values=[item])
        return answer

    def _settle(self, seq: int, is_timed: bool) -> bool:
        port, take = self._port, (self._client, seq)
        with port.lock:
            if take not in port.kept and (port.items or is_timed):
                port.kept[take] = port.items.popleft() if port.items else None
            return take in port.kept
