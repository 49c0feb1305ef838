"""One timer for those of a connection's sessions that have something to watch. Owned by the loop.

With thousands of them, the ticks and the pings that those send would fill the loop. Answers would then be late, and
every link would search for another leader. So ticks that cost much come more seldom, and the links' time slows down.
And each tick lets only a few links open a stream beside one that is merely late, since that makes all others later.
"""

import asyncio
import time
from collections.abc import Callable

TICK_SECONDS = 0.025
_LONGEST_REST_SECONDS = 10 * TICK_SECONDS
_SEARCHES_PER_TICK = 16
# With fewer sessions than this, a costly tick is a rare one, and must not delay a failover.
CROWD = 256


def ticks(seconds: float) -> int:
    return round(seconds / TICK_SECONDS)


def rest_after(began: float) -> float:
    """The pause that keeps a chore to a tenth of its thread's time. It `began` at that `time.thread_time()`."""
    return min(_LONGEST_REST_SECONDS, 9 * (time.thread_time() - began))


class Ticker:
    def __init__(self) -> None:
        self._listeners: dict[Callable[[], None], None] = {}
        self._running = False
        self._searches_left = _SEARCHES_PER_TICK
        self._visited: Callable[[], None] | None = None

    def add(self, listener: Callable[[], None]) -> None:
        self._listeners[listener] = None
        if not self._running:
            self._schedule(TICK_SECONDS)

    def remove(self, listener: Callable[[], None]) -> None:
        self._listeners.pop(listener, None)

    def grant_search(self) -> bool:
        """For the listener that is being ticked. It then goes last, so that all get their turn."""
        self._searches_left -= 1
        if self._searches_left >= 0 and self._visited in self._listeners:
            self._listeners[self._visited] = self._listeners.pop(self._visited)
        return self._searches_left >= 0

    def _schedule(self, seconds: float) -> None:
        self._running = bool(self._listeners)
        if self._running:
            asyncio.get_running_loop().call_later(seconds, self._tick)

    def _tick(self) -> None:
        began = time.thread_time()
        self._searches_left = _SEARCHES_PER_TICK
        try:
            for self._visited in list(self._listeners):
                self._visited()
        finally:
            self._visited = None
            self._schedule(max(TICK_SECONDS, rest_after(began) if len(self._listeners) >= CROWD else 0))
