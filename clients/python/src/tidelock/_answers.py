"""Applies the cluster's answers to a window, and reports how each operation ends. Guarded by the session's lock."""

from collections.abc import Callable
from typing import Protocol

from tidelock import _ports_pb2 as wire
from tidelock._errors import Code, TidelockError, from_wire, in_doubt, rules_out
from tidelock._values import Completed, Payload, Refused, Unknown
from tidelock._window import NEVER, Call, Operation, Window, Word

_BEHIND = "no operation after seq"
_PAST_DONE = "past the client's done"


def is_behind_rejection(error: TidelockError) -> bool:
    """Whether an operation failed only because an earlier one was rejected."""
    return error.message.startswith(_BEHIND)


class Listener(Protocol):
    """Passes words on to the callers."""

    def on_unknown(self, call: Call, unknown: Unknown, /) -> None:
        """The caller's timeout has passed."""

    def on_last_word(self, seq: int, call: Call | None, word: Word, /) -> None:
        """Completions come in order of seq."""


class Answers:
    def __init__(
        self, window: Window, puts: bool, listener: Listener, may_reuse_seq: Callable[[], bool], says_done: bool
    ) -> None:
        # Why the session can start nothing more, if a rejection has left a gap in its numbers.
        self.gap_error: TidelockError | None = None
        self._gap_seq = 0
        # How many operations the session's end has left in doubt.
        self.doubts = 0
        self._window = window
        self._puts = puts
        self._listener = listener
        self._may_reuse_seq = may_reuse_seq
        self._says_done = says_done
        # Every operation below this is reported.
        self._report_from = 0

    def settled_through(self) -> int:
        return max(self._report_from, self._window.first) - 1

    def completed(self, run: wire.Completed) -> int:
        """Returns the bytes that were taken."""
        operations, settle = self._window.operations, self._window.settle
        values, opaque, negotiated = run.values[:], run.opaque, run.negotiated
        first_seq, partition = run.first_seq, self._window.partition
        for seq, step in enumerate(run.steps[:], first_seq):
            operation = operations.get(seq)
            if operation is not None and operation.word is None:
                value = Payload(values[seq - first_seq], opaque) if values else None
                settle(operation, Completed(seq, step, negotiated, value, partition))
        self._report_in_order()
        return sum(map(len, values))

    def not_completed(self, answer: wire.NotCompleted, now: float) -> bool:
        """Returns whether the operation has to be sent again."""
        operation = self._window.operations.get(answer.seq)
        if operation is None or operation.word is not None:
            return False
        if answer.HasField("refused"):
            self._end(operation, Refused(answer.seq, answer.refused, self._window.partition))
            return False
        if self.gap_error is not None and answer.seq > self._gap_seq:
            self._fail(operation, self.gap_error)
            return False
        if answer.HasField("rejected"):
            error = from_wire(answer.rejected)
            hopeless = answer.seq == self._window.first and not self._says_done and _PAST_DONE in error.message
            if error.code is not Code.TOO_MANY or hopeless:
                self._reject(operation, error, now)
                return False
        elif now >= operation.deadline:
            self._tell_unknown(operation, answer.unknown)
        self._window.send_again(operation)
        return True

    def expire(self, now: float, reason: str) -> bool:
        """Tells callers who have waited long enough that the outcome is unknown. Returns whether a timeout is left."""
        timed = False
        for operation in self._window.operations.values():
            if not operation.reported and operation.give_up_at != NEVER:
                if now >= operation.give_up_at:
                    self._tell_unknown(operation, reason)
                else:
                    timed = True
        return timed

    def fail_all(self, error: TidelockError) -> None:
        """What was sent may have happened. An item behind a take in doubt stays kept, so none comes out of order."""
        doubt = in_doubt(error)
        for operation in self._window.operations.values():
            if not operation.reported:
                if operation.word is None or not self._puts:
                    undone = operation.first_sent_at is None or rules_out(error, operation.seq)
                    operation.word = error if undone else doubt
                    self.doubts += not undone
                self._report(operation, operation.word)

    def note_gap(self, seq: int, cause: TidelockError) -> TidelockError:
        """Returns the error of every operation after `seq`."""
        self._gap_seq = seq
        self.gap_error = TidelockError(cause.code, f"{_BEHIND} {seq} happened, because of it: {cause}")
        return self.gap_error

    def _reject(self, operation: Operation, error: TidelockError, now: float) -> None:
        if error.code in (Code.GONE, Code.CONFLICT):
            self._end(operation, error)
            return
        may_be_repeated = operation.call is not None and operation.call.told_unknown
        self._fail(operation, error)
        if operation.seq == self._window.next - 1 and not may_be_repeated and self._may_reuse_seq():
            self._window.retract_newest()
            return
        # The seq is still free, and the cluster would hold every later operation until someone used it. So each that
        # was sent goes again as cancelled, and fails when the cluster says that it has let go of it.
        gap_error = self.note_gap(operation.seq, error)
        for later in self._window.operations.values():
            if later.seq > operation.seq and later.word is None:
                if later.first_sent_at is None:
                    self._fail(later, gap_error)
                else:
                    later.cancel(now)
                    self._window.send_again(later)

    def _fail(self, operation: Operation, error: TidelockError) -> None:
        """Its seq stays unused, so done must not pass it."""
        self._window.settle(operation, error)
        self._report(operation, error)

    def _end(self, operation: Operation, word: Word) -> None:
        self._window.settle(operation, word)
        self._window.release(operation.seq)
        self._report(operation, word)
        self._report_in_order()

    def _report_in_order(self) -> None:
        window = self._window
        seq = max(self._report_from, window.first)
        while seq < window.next:
            operation = window.operations.get(seq)
            if operation is not None and not operation.reported:
                if operation.word is None:
                    break
                self._report(operation, operation.word)
                if self._puts:
                    window.release(seq)
            seq += 1
        self._report_from = seq

    def _report(self, operation: Operation, word: Word) -> None:
        operation.reported = True
        self._listener.on_last_word(operation.seq, operation.call, word)
        operation.call = None

    def _tell_unknown(self, operation: Operation, reason: str) -> None:
        if operation.call is not None and operation.give_up_at != NEVER:
            operation.give_up_at = NEVER
            self._listener.on_unknown(operation.call, Unknown(operation.seq, reason, self._window.partition))
