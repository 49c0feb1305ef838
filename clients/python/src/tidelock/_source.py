"""The takes that a gathering has at one partition, and what they have shown. Guarded by the lock."""

import sys
import time
from collections.abc import Callable

from tidelock._session import Session
from tidelock._values import Refused
from tidelock._window import GRACE_SECONDS, NEVER, Word


class Source:
    def __init__(self, session: Session) -> None:
        self.session = session
        # When each take that has had no last word is to end, by seq.
        self.takes: dict[int, float] = {}
        # It had nothing to give at this time.
        self.empty_at = self.heard_at = -NEVER
        # How many more takes its recent items call for.
        self.promise = 0
        # It may have no more takes than this.
        self.limit: Callable[[], int] = lambda: sys.maxsize
        self._asked_at = -NEVER
        self._cancelled_below = 0
        session.takers.on_word = self._on_word

    def room(self, now: float) -> int:
        if not self.session.is_open() or self.is_silent(now):
            return 0
        return min(self.session.window.room(), self.limit() - len(self.takes))

    def is_silent(self, now: float) -> bool:
        """Whether a take's verdict is well overdue. It may yet complete."""
        return now > max(next(iter(self.takes.values()), NEVER), self.heard_at) + GRACE_SECONDS

    def is_stuck(self, now: float) -> bool:
        """Whether no verdict can be expected of it."""
        if not self.takes:
            return self.room(now) <= 0
        return self.is_silent(now) or (self.waits_past(now) and not self.session.is_answering())

    def judge_by_silence(self, now: float) -> None:
        """A take that waits on gets no verdict, but one that a live leader has left unanswered has found nothing."""
        since = now - GRACE_SECONDS
        if self.waits_past(now) and max(self._asked_at, self.heard_at) <= since and self.session.is_answering():
            self.empty_at = max(self.empty_at, since)

    def take(self, count: int, ends_at: float) -> None:
        window, takers = self.session.window, self.session.takers
        if not self.takes:
            self._asked_at = time.monotonic()
        # Thousands of an earlier session's refusals may follow the first.
        for _ in range(min(window.room(), max(count, takers.own_from - window.next if takers.skipping else 0))):
            self.takes[window.next] = ends_at
            takers.start(None, ends_at)
        self.session.flush()

    def waits_past(self, moment: float) -> bool:
        return next(iter(self.takes.values()), -NEVER) > moment

    def cancel(self, now: float) -> None:
        if self.takes:
            self.session.cancel()
            self._cancelled_below = self.session.window.next
            self.takes = {seq: min(ends_at, now) for seq, ends_at in self.takes.items()}

    def _on_word(self, seq: int, word: Word) -> None:
        ends_at = self.takes.pop(seq, -NEVER)
        self.heard_at = time.monotonic()
        self.promise = 0 if isinstance(word, Refused) else self.promise + 2
        is_own = seq >= max(self._cancelled_below, self.session.takers.own_from)
        if isinstance(word, Refused) and word.reason == "timeout" and is_own:
            self.empty_at = max(self.empty_at, ends_at)
