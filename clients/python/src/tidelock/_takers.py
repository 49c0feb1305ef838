"""Matches a reader's callers with its takes. Guarded by the session's lock.

An item goes to the caller that has waited longest, whoever started its take. So a take outlives a caller that stops
waiting, and the next caller starts none. Any other word goes only to the caller that started the take.
"""

from collections import OrderedDict
from collections.abc import Callable

from tidelock._errors import TidelockError
from tidelock._values import Completed, Outcome, Refused, Unknown
from tidelock._window import CANCELLED, GRACE_SECONDS, NEVER, Call, News, Operation, Window, Word

# Such a refusal takes the place of a log's item, so some caller must hear of it.
_PASSED_AN_ITEM = "the filter failed at offset "


class Takers:
    def __init__(self, window: Window, news: News) -> None:
        # What came while nobody waited, in order of seq. A refusal there takes the place of an item.
        self.unclaimed: OrderedDict[int, Completed | Refused | TidelockError] = OrderedDict()
        # Why a take ahead was refused, other than for a cancel, unless an item has come since.
        self.refusal: str | None = None
        # A take below this is an earlier session's, whose refusal says nothing to this one's callers.
        self.own_from = 0
        # Whether such a refusal has come. Thousands may follow, so the rest is asked for in bulk.
        self.skipping = False
        # Hears the last word of each take, before any caller.
        self.on_word: Callable[[int, Word], None] | None = None
        self._window = window
        self._news = news
        self._waiting: OrderedDict[Call, None] = OrderedDict()
        # Those of the waiting that have no take of their own.
        self._relying: OrderedDict[Call, None] = OrderedDict()
        # Callers that were given an item and have yet to claim it, in order.
        self._promised: OrderedDict[Call, None] = OrderedDict()
        # How many takes have had no last word.
        self._takes = 0

    def spare(self) -> int:
        """How many callers can be served without a new take."""
        return max(0, len(self.unclaimed) + self._takes - len(self._waiting))

    def holds_items(self) -> bool:
        """Whether the next word is an item, or takes the place of one."""
        return isinstance(next(iter(self.unclaimed.values()), None), (Completed, Refused))

    def add(self, call: Call) -> None:
        if self.unclaimed:
            self._tell(call, self.unclaimed.popitem(last=False)[1])
        else:
            self._waiting[call] = self._relying[call] = None
            self.start_takes()

    def start(self, call: Call | None, deadline: float = NEVER) -> None:
        """The window must have room. The deadline is for a take without a caller."""
        self._takes += 1
        take = Operation(None, call)
        if call is None:
            take.deadline = deadline
        self._window.add(take)

    def start_takes(self) -> None:
        """Call whenever a take has ended, or the window may have gained room."""
        while self._takes < len(self._waiting):
            call = next(iter(self._relying))
            if call.cancelled:
                self._tell(call, CANCELLED)
            elif self._window.room() > 0:
                del self._relying[call]
                self.start(call)
                while self.skipping and self._window.next < self.own_from and self._window.room() > 0:
                    self.start(None)
            else:
                return

    def abandon(self, call: Call) -> None:
        """The caller will hear nothing, so an item that it was given goes to the next, and later items move up."""
        item, call.word = call.word, None
        self._remove(call)
        self._promised.pop(call, None)
        if isinstance(item, Completed):
            for later in self._promised:
                if isinstance(later.word, Completed) and later.word.seq > item.seq:
                    later.word, item = item, later.word
            self._hand_over(item.seq, item)
            self.unclaimed = OrderedDict(sorted(self.unclaimed.items()))

    def claim(self, call: Call, told: Outcome) -> Outcome:
        """What a caller hears, which is an earlier item than it was told if another caller has given up since."""
        self._promised.pop(call, None)
        return call.word if isinstance(call.word, Completed) else told

    def cancel(self) -> None:
        for call in self._waiting:
            call.cancelled = True
        for call in list(self._relying):
            self._tell(call, CANCELLED)

    def expire(self, now: float, no_room: TidelockError) -> bool:
        """Ends the waits that no take of their own will end. Returns whether a timeout is left."""
        overdue = [call for call in self._relying if now >= call.deadline]
        takes = self._window.operations.values() if overdue else ()
        seq = next((take.seq for take in takes if not take.reported), 0)
        # A kept outcome is on its way, and is awaited like a verdict.
        grace = GRACE_SECONDS if 0 < seq < self.own_from else 0
        for call in overdue:
            if now >= call.deadline + grace:
                has_take = self._takes >= len(self._waiting)
                unknown = Unknown(seq, "an earlier take is still waiting", self._window.partition)
                self._tell(call, unknown if has_take else no_room)
        return any(call.deadline != NEVER for call in self._relying)

    def fail_all(self, error: TidelockError) -> None:
        """Call after every take has had its last word."""
        for call in list(self._waiting):
            self._tell(call, error)

    def on_unknown(self, starter: Call, unknown: Unknown) -> None:
        if starter in self._waiting:
            self._tell(starter, unknown)

    def on_last_word(self, seq: int, starter: Call | None, word: Word) -> None:
        self._takes -= 1
        if self.on_word is not None:
            self.on_word(seq, word)
        if isinstance(word, Completed) or (starter is None and isinstance(word, TidelockError)):
            self.refusal = None
            self._hand_over(seq, word)
        elif isinstance(word, Refused) and starter not in self._waiting and word.reason.startswith(_PASSED_AN_ITEM):
            self._hand_over(seq, word)
        elif isinstance(word, Refused) and seq < self.own_from and not word.reason.startswith(_PASSED_AN_ITEM):
            self.skipping = True
        elif isinstance(word, Refused) and starter is None and word.reason not in ("timeout", CANCELLED.reason):
            self.refusal = word.reason
        elif starter is not None and starter in self._waiting:
            self._tell(starter, word)
        if starter is not None and starter in self._waiting:
            self._relying[starter] = None

    def _hand_over(self, seq: int, word: Completed | Refused | TidelockError) -> None:
        if self._waiting:
            self._tell(next(iter(self._waiting)), word)
        else:
            self.unclaimed[seq] = word

    def _tell(self, call: Call, word: Word) -> None:
        self._remove(call)
        call.word = word
        if isinstance(word, Completed):
            self._promised[call] = None
        self._news.append((call.promise, word, None))

    def _remove(self, call: Call) -> None:
        self._waiting.pop(call, None)
        self._relying.pop(call, None)
