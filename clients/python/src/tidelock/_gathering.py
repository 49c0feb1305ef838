"""Serves a reader's callers from several partitions. Guarded by the lock.

A take belongs to one partition. A named reader has one at each for every caller, and keeps the surplus for its next
callers or its name's next session. Any other has no more takes than callers, which `Rounds` moves about. Either way a
caller is refused for its timeout only when every partition has had nothing to give since then.

Before a `lossy` or a priority, a step passes over a reader that is not there. So at such a port the takes must stand:
they wait at every partition, with no timeout. A reader that has nowhere to keep the surplus is rejected.
"""

import asyncio
import time
from collections import OrderedDict
from collections.abc import Callable
from functools import partial

from tidelock._errors import Code, TidelockError, disowns_items
from tidelock._rounds import ROUND_SECONDS, Rounds
from tidelock._session import Session
from tidelock._source import Source
from tidelock._threads import LOCK
from tidelock._ticker import CROWD, TICK_SECONDS, rest_after
from tidelock._values import Completed, Refused, Unknown
from tidelock._window import CANCELLED, GRACE_SECONDS, NEVER, Call, Word

_TIMEOUT = Refused(0, "timeout")


def _place_at_each(sources: list[Source], callers: int, now: float, overdue: float, ends_at: float) -> None:
    for source in sources:
        verdict_is_due = source.empty_at < overdue
        if verdict_is_due and source.waits_past(now):
            source.cancel(now)  # They were started for a more patient caller.
        if callers > len(source.takes) and (room := source.room(now)) > 0:
            source.take(min(room, callers - len(source.takes)), now if verdict_is_due else ends_at)


class Gathering:
    def __init__(self, port: str, sessions: list[Session]) -> None:
        self._port = port
        self._loop = asyncio.get_running_loop()
        self._sources = [Source(session) for session in sessions]
        self._rounds = Rounds(self._sources)
        self._takes_ahead = not sessions[0].options.forget_on_close
        # Whether it has been told to take ahead, and so to risk a surplus.
        self._has_taken_ahead = False
        # Gets the items that come for no caller, on the loop.
        self._on_surplus: Callable[[Completed], None] | None = None
        self._last_caller_left_at = -NEVER
        # Each with what it hears unless a take that is out brings an item. Until it has that, it gets new takes.
        self._waiting: OrderedDict[Call, Word | None] = OrderedDict()
        # Those that may have an item which nobody has claimed, in the order of their turns.
        self._stocked: OrderedDict[Source, None] = OrderedDict()
        # The partitions that have yet to open, with the takes ahead that they are to get.
        self._owed = dict.fromkeys(self._sources, 0)
        self._failure: TidelockError | None = None
        self._advance_due = self._timer_set = False
        # Among hundreds of partitions, a look at them all after each answer would fill the loop.
        self._rests_until = -NEVER
        for source in self._sources:
            source.session.on_progress = partial(self._on_progress, source)

    def callers(self) -> int:
        return len(self._waiting)

    def serve_worker(self, on_surplus: Callable[[Completed], None], limit: Callable[[int], int]) -> None:
        """Each partition may have only `limit` takes at a time. Call `place_takes` when that grows."""
        self._on_surplus = on_surplus
        for source in self._sources:
            source.limit = partial(limit, source.session.window.partition)

    def take(self, call: Call) -> None:
        """After a failure, it gives the items that it has, and those of the takes that are still out."""
        if (failure := self._failure) is not None and not self._has_more(failure):
            raise TidelockError(failure.code, failure.message)
        self._waiting[call] = failure
        self._hand_out()
        self._advance_soon()

    def take_ahead(self, count: int) -> None:
        self._has_taken_ahead = True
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

    def place_takes(self, only: Source | None = None) -> None:
        now = time.monotonic()
        deadlines = [call.deadline for call, word in self._waiting.items() if word is None]
        overdue = max((each for each in deadlines if each <= now), default=-NEVER)
        deadline = min((each for each in deadlines if each > now), default=NEVER)
        if not deadlines:
            return
        stands, sources = self._must_stand(), self._sources if only is None else [only]
        if not (stands or self._takes_ahead):
            if only is None and (spare := len(deadlines) - self._live_takes(now)) > 0:
                self._rounds.place(len(deadlines), spare, now, overdue, deadline)
        elif not (self._takes_ahead or self._has_taken_ahead or self._on_surplus):
            self._reject()
        elif stands and max(deadlines) > now:
            _place_at_each(sources, len(deadlines), now, -NEVER, NEVER)
        else:
            _place_at_each(sources, len(deadlines), now, overdue, deadline)

    def _must_stand(self) -> bool:
        return any(source.session.saves_requests for source in self._sources)

    def _reject(self) -> None:
        cause = f"a lossy or a priority at {self._port} passes over a reader that does not wait at all its partitions"
        advice = "so give the reader a name, or have it take all that comes"
        why = f"{cause}. That may bring more items than were asked for, {advice}"
        self.end_all(TidelockError(Code.BAD_REQUEST, why))

    def _has_more(self, failure: TidelockError) -> bool:
        sessions = [source.session for source in self._sources]
        if disowns_items(failure) or any(session.is_closed for session in sessions):
            return False
        return any(map(Session.has_items_to_give, sessions)) or self._live_takes(time.monotonic()) > 0

    def _on_progress(self, source: Source) -> None:
        session = source.session
        if source in self._owed and session.has_opened:
            if count := self._owed.pop(source):
                source.take(count, NEVER)
            self.place_takes(source)  # At once, so that a receipt which was asked for covers them.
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
        while self._stocked and (self._waiting or self._on_surplus):
            source = next(iter(self._stocked))
            takers = source.session.takers
            if not (takers.holds_items() or (takers.unclaimed and source.session.is_open())):
                del self._stocked[source]
            elif self._on_surplus is not None and all(self._waiting.values()):
                if isinstance(word := takers.unclaimed.popitem(last=False)[1], Completed):
                    self._loop.call_soon_threadsafe(self._on_surplus, word)
            else:
                takers.add(self._waiting.popitem(last=False)[0])
                source.session.flush()
                self._stocked.move_to_end(source)
                self._last_caller_left_at = time.monotonic()

    def _advance_soon(self) -> None:
        if (self._waiting or self._on_surplus) and not self._advance_due:
            self._advance_due = True
            self._loop.call_soon_threadsafe(self._advance)

    def _advance(self) -> None:
        if (left := self._rests_until - time.monotonic()) > 0:
            self._loop.call_later(left, self._advance)
            return
        began = time.thread_time()
        with LOCK:
            self._advance_due = False
            self._hand_out()
            now = time.monotonic()
            for call in [call for call, word in self._waiting.items() if word is None and now >= call.deadline]:
                self._judge(call, now)
            self._release(now)
            self.place_takes()
            if self._needs_timer(now) and not self._timer_set:
                self._timer_set = True
                self._loop.call_later(TICK_SECONDS, self._on_timer)
        if len(self._sources) >= CROWD:
            self._rests_until = time.monotonic() + rest_after(began)

    def _release(self, now: float) -> None:
        """A caller stays while a take could bring an item that nobody else wants, or that beat its cancel or error."""
        ending = [(call, word) for call, word in self._waiting.items() if word is not None]
        if not ending:
            return
        others_wait = len(ending) < len(self._waiting)
        takes = 0 if others_wait and (self._takes_ahead or self._must_stand()) else self._live_takes(now)
        for call, word in ending:
            if len(self._waiting) > takes or (self._takes_ahead and word is _TIMEOUT):
                self._tell(call, word)
        if self._waiting and not others_wait:
            # They stay for takes that nobody wants, and a standing one would never end.
            for source in self._sources:
                if source.waits_past(now):
                    source.cancel(now)

    def _needs_timer(self, now: float) -> bool:
        if self._waiting:
            goes_round = not (self._takes_ahead or self._must_stand())
            return goes_round or any(word or call.deadline != NEVER for call, word in self._waiting.items())
        # A busy worker's standing takes would get jobs that an idle one could do.
        standing = [source for source in self._sources if source.waits_past(now)] if self._on_surplus else []
        if now - self._last_caller_left_at < ROUND_SECONDS:
            return bool(standing)
        for source in standing:
            source.cancel(now)
        return False

    def _on_timer(self) -> None:
        with LOCK:
            self._timer_set = False
            self._advance_soon()

    def _judge(self, call: Call, now: float) -> None:
        """Ends a wait whose time is up, once no partition that answers has anything more to say."""
        for source in self._sources:
            source.judge_by_silence(now)
        unasked = [source for source in self._sources if source.empty_at < call.deadline]
        if not unasked:
            self._waiting[call] = _TIMEOUT
        elif now >= call.deadline + GRACE_SECONDS and all(source.is_stuck(now) for source in unasked):
            # At a log, the others may only be waiting for one that has not opened.
            unasked.sort(key=lambda source: source.session.has_opened)
            stuck = unasked[0].session
            full = stuck.has_opened and not unasked[0].takes
            why = "has too many unacknowledged items" if full else "has not answered"
            self._tell(call, Unknown(0, f"partition {stuck.window.partition} {why}", stuck.window.partition))

    def _live_takes(self, now: float) -> int:
        return sum(len(source.takes) for source in self._sources if not source.is_silent(now))

    def _tell(self, call: Call, word: Word) -> None:
        del self._waiting[call]
        teller = self._sources[0].session
        teller.news.append((call.promise, word, None))
        teller.flush()
