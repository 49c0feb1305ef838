"""Keeps a reader's takes topped up while it is iterated.

A port without a buffer fires only while takes are waiting, so the stock of takes doubles until half of it lasts
400 ms, and shrinks when it lasts far longer. Items that are not yet handed over count as stock, so a slow
caller slows the takes.
"""

import time
from collections import deque
from collections.abc import Callable

from tidelock._errors import Code, TidelockError
from tidelock._session import Session
from tidelock._threads import LOCK
from tidelock._values import Completed, Refused
from tidelock._window import Call, Promise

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
        self._earlier_listener, session.on_progress = session.on_progress, self._on_progress

    def poll(self, new_promise: Callable[[], Promise]) -> Completed | Promise | None:
        """The next item, or a promise to wait for before asking again, or None once the reader is closed."""
        session = self._session
        with session.lock:
            if session.closing_since is not None:
                return None
            session.require_open()
            if session.takers.refusal and not session.takers.unclaimed:
                reason, session.takers.refusal = session.takers.refusal, None
                raise TidelockError(Code.TOO_MANY, f"a take was refused: {reason}")
            if self._is_low():
                self.refill()
            if not session.takers.unclaimed:
                self._waiters = [waiter for waiter in self._waiters if not waiter.done()] + [new_promise()]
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

    def refill(self) -> None:
        """Needs the session's lock."""
        session, window = self._session, self._session.window
        if not (self._is_low() and session.is_open()):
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
        if session.takers.unclaimed or session.takers.refusal or session.failure is not None:
            session.news += [(waiter, None, None) for waiter in self._waiters]
            self._waiters.clear()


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
                return self._all[0].poll(new_promise)
            promise = new_promise()
            for each in self._all:
                each.poll(lambda: promise)
            return promise

    def lend(self, call: Call) -> None:
        with LOCK:
            if self._find_news():
                self._all[0].lend(call)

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
