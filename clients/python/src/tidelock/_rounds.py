"""Spreads a reader's takes over its partitions, when there may be no more of them than callers. Guarded by the lock.

Each take is timed, so that it comes back to be placed again. With enough callers, every partition has a take, and each
item earns its partition two more. With fewer, they go round: to a partition that has just given, or one that has not
been asked for a while. If there is neither they wait at the partition that the time of day picks, so that readers
which must take in one step meet there.
"""

import time
from collections.abc import Callable

from tidelock._source import Source
from tidelock._window import NEVER

ROUND_SECONDS = 0.2
# When no other partition could want the take.
_REST_SECONDS = 10 * ROUND_SECONDS
# Time for the other parties of the last step to come again.
_AGAIN_SECONDS = ROUND_SECONDS / 10


class Rounds:
    def __init__(self, sources: list[Source]) -> None:
        self._sources = sources
        self._next_to_ask = self._next_to_give = 0
        self._asked_last = False

    def place(self, callers: int, spare: int, now: float, overdue: float, deadline: float) -> None:
        """`spare` callers have no take. Each partition must be asked after `overdue`, and `deadline` is to come."""
        sources = self._sources

        def is_idle(source: Source) -> bool:
            return not source.takes and source.room(now) > 0

        def is_due(source: Source) -> bool:
            return (source.empty_at < overdue or now - source.heard_at >= ROUND_SECONDS) and is_idle(source)

        def is_giving(source: Source) -> bool:
            return source.promise > 0 and source.room(now) > 0

        uncovered = list(filter(is_idle, sources))
        if covers := spare >= len(uncovered):
            ends_at = min(deadline, now + (_REST_SECONDS if callers >= 2 * len(sources) else ROUND_SECONDS))
            for source in uncovered:
                source.take(1, now if source.empty_at < overdue else ends_at)
            spare -= len(uncovered)
        share = max(1, spare // max(1, sum(map(is_giving, sources))))
        while spare > 0:
            to_give = self._first(self._next_to_give, is_giving)
            asks = not (covers or (self._asked_last and to_give is not None))
            to_ask = self._first(self._next_to_ask, is_due) if asks else None
            self._asked_last = to_ask is not None
            if to_ask is not None:
                self._next_to_ask = to_ask + 1
                sources[to_ask].take(1, now)
                spare -= 1
            elif to_give is not None:
                self._next_to_give, giver = to_give + 1, sources[to_give]
                count = min(share, spare, giver.promise, giver.room(now))
                giver.promise -= count
                giver.take(count, min(deadline, now + (ROUND_SECONDS if covers else _AGAIN_SECONDS)))
                spare -= count
            else:
                break
        number, gone = divmod(time.time(), ROUND_SECONDS)
        while spare > 0 and overdue == -NEVER and (meeting := self._first(int(number), is_idle)) is not None:
            sources[meeting].take(1, min(deadline, now + ROUND_SECONDS - gone))
            spare -= 1

    def _first(self, start: int, is_wanted: Callable[[Source], bool]) -> int | None:
        places = ((start + step) % len(self._sources) for step in range(len(self._sources)))
        return next((place for place in places if is_wanted(self._sources[place])), None)
