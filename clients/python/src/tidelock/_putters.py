"""Admits a writer's puts, and tells their callers how they ended. Guarded by the session's lock.

A put's outcome is held, so that `done` stays below it, until a caller has heard its last word.
"""

import sys
from collections import OrderedDict, deque
from dataclasses import replace

from tidelock._errors import Code, TidelockError
from tidelock._values import Payload, Refused, Unknown
from tidelock._window import CANCELLED, KEPT_OUTCOMES, NEVER, Call, News, Operation, Promise, Window, Word


class Unnumbered:
    """The admission of a put whose caller has gone on, while its partition opens. Only bad news is passed on."""

    def __init__(self, outcome: Promise) -> None:
        self._outcome = outcome

    def done(self) -> bool:
        return False

    def set_result(self, refusal: object, /) -> None:
        if refusal is not None and not self._outcome.done():
            self._outcome.set_result(refusal)

    def set_exception(self, error: BaseException, /) -> None:
        if not self._outcome.done():
            self._outcome.set_exception(error)


class Putters:
    def __init__(self, port: str, window: Window, news: News, holds: bool) -> None:
        self._port = port
        self._window = window
        self._news = news
        self._holds = holds
        # Puts that wait for room, each with the promise of its admission.
        self.backlog: deque[tuple[Payload, Call, Promise]] = deque()
        # Of those among them whose callers have gone on. It counts only until the partition has opened.
        self.unnumbered_bytes = 0
        self._held: OrderedDict[int, Call] = OrderedDict()
        # Puts that ended as unknown or whose callers stopped waiting, and those of them that are being repeated.
        self._set_aside: OrderedDict[int, Call] = OrderedDict()
        self._repeats: dict[int, Call] = {}

    def heard_through(self) -> int:
        return next(iter(self._held), sys.maxsize) - 1

    def sure_room(self, bytes_each: int) -> int:
        """How many more puts of up to that size are sure to fit."""
        within_kept = KEPT_OUTCOMES - (self._window.next - 1 - self.heard_through())
        return 0 if self.backlog else min(within_kept, self._window.room_for(bytes_each))

    def add(self, value: Payload, call: Call) -> None:
        """The window must have room. The cluster would never accept a put too far above a held outcome."""
        while self._held and self._window.next - self.heard_through() > KEPT_OUTCOMES:
            seq, oldest = next(iter(self._held.items()))
            if oldest.told_unknown and not oldest.abandoned:
                advice = f"put {seq} on {self._port} ended as unknown; repeat it first"
                raise TidelockError(Code.TOO_MANY, f"not sent: {advice}")
            del self._held[seq]
        call.seq = self._window.next
        if call.on_numbered is not None:
            call.on_numbered(call.seq)
        if self._holds:
            self._held[call.seq] = call
        self._window.add(Operation(value, call))

    def admit(self) -> None:
        """A cancelled put holds its place until it is abandoned. By then, any that share its fate are cancelled too."""
        while self.backlog and self._window.room() > 0 and not self.backlog[0][2].done():
            value, call, admission = self.backlog.popleft()
            try:
                self.add(value, call)
                self._news.append((admission, None, None))
            except TidelockError as error:
                self._news.append((admission, error, None))

    def repeat(self, seq: int, repeat: Call) -> None:
        put = self._set_aside.get(seq)
        if put is None:
            raise ValueError(f"put {seq} on {self._port} did not end as unknown")
        if seq in self._repeats and not self._repeats[seq].promise.done():
            raise ValueError(f"put {seq} on {self._port} is being repeated already")
        if put.word is None:
            self._repeats[seq] = repeat
        else:
            self._news.append((repeat.promise, put.word, put))

    def heard(self, put: Call) -> None:
        if self._held.get(put.seq) is put:
            del self._held[put.seq]

    def abandon(self, put: Call) -> None:
        """Its caller has stopped waiting. It is dropped if it has no seq yet, and may otherwise be repeated."""
        put.abandoned = True
        if self.backlog and self.backlog[0][1] is put:
            self._let_go(self.backlog.popleft())
        elif put.seq == 0:
            for entry in [entry for entry in self.backlog if entry[1] is put]:
                self.backlog.remove(entry)
                self._let_go(entry)
        else:
            self._keep_for_repeat(put)

    def abandon_repeat(self, seq: int, repeat: Call) -> None:
        if self._repeats.get(seq) is repeat:
            del self._repeats[seq]

    def cancel(self) -> None:
        self.unnumbered_bytes = 0
        while self.backlog:
            _, call, admission = self.backlog.popleft()
            cancelled = replace(CANCELLED, partition=self._window.partition)
            self._news += [(call.promise, cancelled, None), (admission, None, None)]

    def expire(self, now: float, no_room: TidelockError) -> bool:
        """Ends the waits that have no operation of their own. Returns whether a timeout is left."""
        self.refuse_unnumbered(now)
        self.refuse_backlog(now, no_room)
        for seq in [seq for seq, repeat in self._repeats.items() if now >= repeat.deadline]:
            unknown = Unknown(seq, "the cluster has still not settled it", self._window.partition)
            self._news.append((self._repeats.pop(seq).promise, unknown, None))
        return bool(self.backlog) or any(repeat.deadline != NEVER for repeat in self._repeats.values())

    def refuse_unnumbered(self, now: float) -> None:
        partition = self._window.partition
        refusal = Refused(0, f"not sent: partition {partition} is out of reach", partition)
        for entry in [entry for entry in self.backlog if isinstance(entry[2], Unnumbered) and entry[1].deadline <= now]:
            self.backlog.remove(entry)
            self._let_go(entry)
            self._news.append((entry[2], refusal, None))

    def refuse_backlog(self, due_by: float, error: TidelockError) -> None:
        self._news += [(admission, error, None) for _, call, admission in self.backlog if call.deadline <= due_by]
        self.backlog = deque(entry for entry in self.backlog if entry[1].deadline > due_by)

    def on_unknown(self, put: Call, unknown: Unknown) -> None:
        if not (put.abandoned or put.promise.done()):
            put.told_unknown = True
            self._news.append((put.promise, unknown, None))
        self._keep_for_repeat(put)

    def on_last_word(self, seq: int, put: Call | None, word: Word) -> None:
        assert put is not None
        put.word = word
        if seq in self._repeats:
            self._news.append((self._repeats.pop(seq).promise, word, put))
        elif not (put.told_unknown or put.abandoned):
            self._news.append((put.promise, word, put))

    def _let_go(self, entry: tuple[Payload, Call, Promise]) -> None:
        if isinstance(entry[2], Unnumbered):
            self.unnumbered_bytes -= len(entry[0].data)

    def _keep_for_repeat(self, put: Call) -> None:
        self._set_aside[put.seq] = put
        if len(self._set_aside) > 2 * KEPT_OUTCOMES:
            self._set_aside.popitem(last=False)
