"""Keeps a reader's takes topped up while it is iterated.

A port without a buffer fires only while takes are waiting, so the stock of takes doubles until half of it lasts
400 ms, and shrinks when it lasts far longer. Items that are not yet handed over count as stock, so a slow
caller slows the takes.
"""

import time
from collections import deque
from collections.abc import Callable

from tidelock._errors import Code, TidelockError, disowns_items
from tidelock._session import Session
from tidelock._threads import LOCK
from tidelock._values import Completed, Refused
from tidelock._window import GRACE_SECONDS, Call, Promise

_MIN_STOCK = 64
_TURN_ITEMS = 64
_TOO_SOON_SECONDS = 0.4
_TOO_LATE_SECONDS = 5.0


class Subscription:
    def __init__(self, session: Session) -> None:
        self._session = session
        self._stock = min(_MIN_STOCK, session.options.window)
        self._topped_up_at = time.monotonic() - _TOO_SOON_SECONDS
        self._waiters: list[Promise] = []
        # Whether another partition's end has stopped its takes.
        self._stopped_at: float | None = None
        self._earlier_listener, session.on_progress = session.on_progress, self._on_progress

    def poll(self, new_promise: Callable[[], Promise]) -> Completed | Promise | None:
        """The next item, or a promise to wait for before asking again, or None once the reader is closed."""
        session = self._session
        with session.lock:
            if session.closing_since is not None:
                return None
            if not session.has_items_to_give():
                session.require_open()
            if session.takers.refusal and not session.takers.unclaimed:
                reason, session.takers.refusal = session.takers.refusal, None
                raise TidelockError(Code.TOO_MANY, f"a take was refused: {reason}")
            if self._is_low():
                self.refill()
            if not session.takers.unclaimed:
                self.watch(new_promise())
                return self._waiters[-1]
            word = session.takers.unclaimed.popitem(last=False)[1]
        if isinstance(word, Refused):
            raise TidelockError(Code.BAD_REQUEST, word.reason)
        if isinstance(word, TidelockError):
            raise word
        return word

    def lend(self, call: Call) -> None:
        """Moves the next item to the call in a single step, if `poll` would do no more. `abandon` gives it back."""
        session = self._session
        with session.lock:
            unclaimed = session.takers.unclaimed
            if unclaimed and session.is_open() and not self._is_low():
                seq, word = next(iter(unclaimed.items()))
                if isinstance(word, Completed):
                    call.word = word
                    del unclaimed[seq]

    def has_news(self) -> bool:
        """Whether `poll` would do more than wait."""
        takers = self._session.takers
        return bool(takers.unclaimed or takers.refusal) or not self._session.is_open()

    def failure(self) -> TidelockError | None:
        session = self._session
        return None if session.closing_since is not None else session.why_not_open()

    def stop(self) -> None:
        if self._stopped_at is None:
            self._stopped_at = time.monotonic()
            self._session.cancel()
            self._session.call_later(GRACE_SECONDS, self._wake)

    def has_items(self) -> bool:
        return self._session.has_items_to_give()

    def awaits_items(self) -> bool:
        """Whether a take that it has cancelled may still bring one, before the cancel is overdue."""
        is_due = self._stopped_at is not None and time.monotonic() < self._stopped_at + GRACE_SECONDS
        return is_due and self._session.is_open() and self._session.window.unsettled > 0

    def watch(self, promise: Promise) -> None:
        self._waiters = [waiter for waiter in self._waiters if not waiter.done()] + [promise]

    def refill(self) -> None:
        """Needs the session's lock."""
        session, window = self._session, self._session.window
        if not (self._is_low() and session.is_open()) or self._stopped_at is not None:
            return
        now = time.monotonic()
        if now - self._topped_up_at < _TOO_SOON_SECONDS:
            self._stock *= 2
        elif now - self._topped_up_at > _TOO_LATE_SECONDS:
            self._stock = max(_MIN_STOCK, self._stock // 2)
        self._stock = min(self._stock, session.options.window)
        self._topped_up_at = now
        for _ in range(min(window.room(), self._stock - session.takers.spare())):
            session.takers.start(None)
        session.flush()

    def _is_low(self) -> bool:
        return self._session.takers.spare() <= self._stock // 2 and self._session.window.room() > 0

    def _on_progress(self) -> None:
        self._earlier_listener()
        session = self._session
        if not session.takers.refusal:
            self.refill()
        if session.takers.unclaimed or session.takers.refusal or session.failure or self._stopped_at is not None:
            session.news += [(waiter, None, None) for waiter in self._waiters]
            self._waiters.clear()

    def _wake(self) -> None:
        with self._session.lock:
            self._on_progress()
            self._session.flush()


class Subscriptions:
    """One for each partition. They take turns, of a few items each."""

    def __init__(self, sessions: list[Session]) -> None:
        self._all = deque(map(Subscription, sessions))
        self._turn_left = _TURN_ITEMS
        for each in self._all:
            each.refill()

    def poll(self, new_promise: Callable[[], Promise]) -> Completed | Promise | None:
        with LOCK:
            if self._find_news():
                first = self._all[0]
                if (failure := first.failure()) is not None and not disowns_items(failure):
                    return self._wind_up(new_promise)
                return first.poll(new_promise)
            promise = new_promise()
            for each in self._all:
                each.poll(lambda: promise)
            return promise

    def lend(self, call: Call) -> None:
        with LOCK:
            if self._find_news():
                self._all[0].lend(call)

    def _wind_up(self, new_promise: Callable[[], Promise]) -> Completed | Promise | None:
        """The first has failed. Its error comes after the items of all, and after those that are on their way."""
        for each in self._all:
            each.stop()
        if (giver := next(filter(Subscription.has_items, self._all), None)) is not None:
            return giver.poll(new_promise)
        if not any(map(Subscription.awaits_items, self._all)):
            return self._all[0].poll(new_promise)
        promise = new_promise()
        for each in self._all:
            each.watch(promise)
        return promise

    def _find_news(self) -> bool:
        """Each of its changes is a single step, and any order of them is valid."""
        self._turn_left -= 1
        if self._turn_left > 0 and self._all[0].has_news():
            return True
        self._turn_left = _TURN_ITEMS
        for _ in range(len(self._all)):
            self._all.rotate(-1)
            if self._all[0].has_news():
                return True
        return False
