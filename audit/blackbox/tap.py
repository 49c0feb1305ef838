"""Watches the messages that the Python library hands to gRPC and gets from it, and changes none."""

import importlib
from collections import defaultdict
from dataclasses import dataclass, field
from functools import cache
from typing import Any

from .record import Exchange
from .wire import now


@dataclass
class Tap:
    """One client's unsettled operations, by seq."""

    begun: dict[int, Exchange] = field(default_factory=dict)
    reasons: dict[int, str] = field(default_factory=dict)  # Why it was refused, or empty if it has completed.

    def forget(self, seq: int) -> None:
        del self.begun[seq]
        self.reasons.pop(seq, None)

    def wrote(self, request: Any, since: float) -> None:
        runs = [(run.first_seq, len(run.values)) for run in request.puts]
        for first, count in runs + [(run.first_seq, run.count) for run in request.takes]:
            for exchange in filter(None, map(self.begun.get, range(first, first + count))):
                if now() - exchange.sent < exchange.leaving_s:
                    exchange.held_s, exchange.leaving_s = since - exchange.sent, now() - exchange.sent

    def read(self, response: Any) -> None:
        reasons = {run.first_seq + index: "" for run in response.completed for index in range(len(run.steps))}
        reasons |= {each.seq: each.refused for each in response.not_completed if each.HasField("refused")}
        self.reasons |= {seq: reason for seq, reason in reasons.items() if seq in self.begun}


def tap_of(port: str, client: str) -> Tap:
    return install_taps()[port, client]


@cache
def install_taps() -> dict[tuple[str, str], Tap]:
    """gRPC ends a write once the socket has taken it. The import is slow, so do this before any request is timed."""
    importlib.import_module("tidelock.aio")
    calls = importlib.import_module("grpc.aio._call").StreamStreamCall
    write, read = calls.write, calls.read
    taps: dict[tuple[str, str], Tap] = defaultdict(Tap)

    async def tapped_write(call: Any, request: Any) -> None:
        if request.HasField("open"):
            call.tap = taps[request.open.port, request.open.client]
        since = now()
        await write(call, request)
        call.tap.wrote(request, since)

    async def tapped_read(call: Any) -> Any:
        if response := await read(call):
            call.tap.read(response)
        return response

    calls.write, calls.read = tapped_write, tapped_read
    return taps
