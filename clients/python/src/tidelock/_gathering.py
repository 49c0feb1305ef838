"""Serves a reader's callers from several partitions. Guarded by the lock.

A take belongs to one partition. A named reader has one at each for every caller, and keeps the surplus for its next
callers or its name's next session. Any other has no more takes than callers, which `Rounds` moves about. Either way a
caller is refused for its timeout only when every partition has had nothing to give since then.
"""

import asyncio
import time
from collections import OrderedDict
from functools import partial

from tidelock._errors import TidelockError
from tidelock._rounds import Rounds
from tidelock._session import Session
from tidelock._source import Source
from tidelock._threads import LOCK
from tidelock._ticker import TICK_SECONDS
from tidelock._values import Refused, Unknown
from tidelock._window import CANCELLED, GRACE_SECONDS, NEVER, Call, Word

_TIMEOUT = Refused(0, "timeout")


class Gathering:
    def __init__(self, sessions: list[Session]) -> None:
        self._loop = asyncio.get_running_loop()
        self._sources = [Source(session) for session in sessions]
        self._rounds = Rounds(self._sources) if sessions[0].options.forget_on_close else None
        # Each with what it hears unless a take that is out brings an item. Until it has that, it gets new takes.
        self._waiting: OrderedDict[Call, Word | None] = OrderedDict()
        # Those that may have an item which nobody has claimed, in the order of their turns.
        self._stocked: OrderedDict[Source, None] = OrderedDict()
        # The partitions that have yet to open, with the takes ahead that they are to get.
        self._owed = dict.fromkeys(self._sources, 0)
        self._failure: TidelockError | None = None
        self._advance_due = self._timer_set = False
        for source in self._sources:
            source.session.on_progress = partial(self._on_progress, source)

    def callers(self) -> int:
        return len(self._waiting)

    def take(self, call: Call) -> None:
        if self._failure is not None:
            raise TidelockError(self._failure.code, self._failure.message)
        self._waiting[call] = None
        self._hand_out()
        self._advance_soon()

    def take_ahead(self, count: int) -> None:
        for source in self._sources:
            self._owed[source] = self._owed.get(source, 0) + count
            self._on_progress(source)

    def abandon(self, call: Call) -> None:
        self._waiting.pop(call, None)

    def end_all(self, word: Word = CANCELLED) -> None:
        for call, earlier in self._waiting.items():
            self._waiting[call] = earlier or word
        self._owed = dict.fromkeys(self._owed, 0)
        for source in self._sources:
            source.cancel(time.monotonic())
        self._advance_soon()

    def place_takes(self) -> None:
        now = time.monotonic()
        deadlines = [call.deadline for call, word in self._waiting.items() if word is None]
        overdue = max((each for each in deadlines if each <= now), default=-NEVER)
        deadline = min((each for each in deadlines if each > now), default=NEVER)
        if self._rounds is not None:
            if (spare := len(deadlines) - self._live_takes(now)) > 0:
                self._rounds.place(len(deadlines), spare, now, overdue, deadline)
            return
        for source in self._sources:
            verdict_is_due = source.empty_at < overdue
            if verdict_is_due and source.waits_past(now):
                source.cancel(now)  # They were started for a more patient caller.
            if len(deadlines) > len(source.takes) and source.room(now) > 0:
                source.take(len(deadlines) - len(source.takes), now if verdict_is_due else deadline)

    def _on_progress(self, source: Source) -> None:
        session = source.session
        if source in self._owed and session.has_opened:
            if count := self._owed.pop(source):
                source.take(count, NEVER)
            self.place_takes()  # At once, so that a receipt which was asked for covers them.
        if session.takers.unclaimed:
            self._stocked[source] = None
            self._hand_out()
        if session.takers.refusal and self._waiting:
            self._tell(next(iter(self._waiting)), Refused(0, session.takers.refusal, session.window.partition))
            session.takers.refusal = None
        if self._failure is None and (error := session.why_not_open()) is not None:
            self._failure = error
            self.end_all(error if session.closing_since is None else CANCELLED)
        self._advance_soon()

    def _hand_out(self) -> None:
        """The session tells the caller, so that it also takes the item back if the caller gives up."""
        while self._waiting and self._stocked:
            source = next(iter(self._stocked))
            if source.session.takers.unclaimed:
                source.session.takers.add(self._waiting.popitem(last=False)[0])
                source.session.flush()
                self._stocked.move_to_end(source)
            else:
                del self._stocked[source]

    def _advance_soon(self) -> None:
        if self._waiting and not self._advance_due:
            self._advance_due = True
            self._loop.call_soon_threadsafe(self._advance)

    def _advance(self) -> None:
        with LOCK:
            self._advance_due = False
            self._hand_out()
            now = time.monotonic()
            for call in [call for call, word in self._waiting.items() if word is None and now >= call.deadline]:
                self._judge(call, now)
            # Without taking ahead, a caller stays while a take could bring an item that nobody else would want.
            takes = 0 if self._rounds is None else self._live_takes(now)
            for call, word in list(self._waiting.items()):
                if word is not None and len(self._waiting) > takes:
                    self._tell(call, word)
            self.place_takes()
            timed = self._rounds is not None
            if not self._timer_set and any(timed or call.deadline != NEVER for call in self._waiting):
                self._timer_set = True
                self._loop.call_later(TICK_SECONDS, self._on_timer)

    def _on_timer(self) -> None:
        self._timer_set = False
        self._advance()

    def _judge(self, call: Call, now: float) -> None:
        """Ends a wait whose time is up, once no partition that answers has anything more to say."""
        unasked = [source for source in self._sources if source.empty_at < call.deadline]
        if not unasked:
            self._waiting[call] = _TIMEOUT
        elif now >= call.deadline + GRACE_SECONDS and all(source.is_stuck(now) for source in unasked):
            # At a log, the others may only be waiting for one that has not opened.
            unasked.sort(key=lambda source: source.session.has_opened)
            stuck = unasked[0].session
            full = stuck.has_opened and not unasked[0].is_silent(now)
            why = "has too many unacknowledged items" if full else "has not answered"
            self._tell(call, Unknown(0, f"partition {stuck.window.partition} {why}", stuck.window.partition))

    def _live_takes(self, now: float) -> int:
        return sum(len(source.takes) for source in self._sources if not source.is_silent(now))

    def _tell(self, call: Call, word: Word) -> None:
        del self._waiting[call]
        teller = self._sources[0].session
        teller.news.append((call.promise, word, None))
        teller.flush()
