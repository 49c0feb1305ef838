"""One timer for those of a connection's sessions that have something to watch. Owned by the loop."""

import asyncio
from collections.abc import Callable

TICK_SECONDS = 0.025


def ticks(seconds: float) -> int:
    return round(seconds / TICK_SECONDS)


class Ticker:
    def __init__(self) -> None:
        self._listeners: dict[Callable[[], None], None] = {}
        self._running = False

    def add(self, listener: Callable[[], None]) -> None:
        self._listeners[listener] = None
        if not self._running:
            self._schedule()

    def remove(self, listener: Callable[[], None]) -> None:
        self._listeners.pop(listener, None)

    def _schedule(self) -> None:
        self._running = bool(self._listeners)
        if self._running:
            asyncio.get_running_loop().call_later(TICK_SECONDS, self._tick)

    def _tick(self) -> None:
        try:
            for listener in list(self._listeners):
                listener()
        finally:
            self._schedule()
