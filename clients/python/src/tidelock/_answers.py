"""Applies the cluster's answers to a window, and queues what callers must hear. Guarded by the session's lock."""

from collections import deque

from tidelock import _ports_pb2 as wire
from tidelock._errors import Code, TidelockError, from_wire
from tidelock._options import MAX_WINDOW
from tidelock._values import Completed, Outcome, Payload, Refused, Unknown
from tidelock._window import NEVER, Operation, Promise, Window

News = list[tuple[Promise, object]]


class Answers:
    def __init__(self, window: Window, puts: bool) -> None:
        # Promises to keep once the lock is let go.
        self.news: News = []
        # Operations whose callers were told "unknown" or stopped waiting.
        self.unheard: dict[int, Operation] = {}
        # What a subscription has brought.
        self.inbox: deque[Completed | TidelockError] = deque()
        self.subscribed = False
        self._window = window
        self._puts = puts
        # Every operation below this is reported.
        self._report_from = 0

    def settled_through(self) -> int:
        return max(self._report_from, self._window.first) - 1

    def completed(self, run: wire.Completed) -> int:
        """Returns the bytes that were taken."""
        operations, settle = self._window.operations, self._window.settle
        values, opaque, negotiated = run.values[:], run.opaque, run.negotiated
        first_seq = run.first_seq
        for seq, step in enumerate(run.steps[:], first_seq):
            operation = operations.get(seq)
            if operation is not None and operation.word is None:
                value = Payload(values[seq - first_seq], opaque) if values else None
                settle(operation, Completed(seq, step, negotiated, value))
        self._report_in_order()
        return sum(map(len, values))

    def not_completed(self, answer: wire.NotCompleted, now: float) -> bool:
        """Returns whether the operation has to be sent again, and raises if the session cannot go on."""
        operation = self._window.operations.get(answer.seq)
        if operation is None or operation.word is not None:
            return False
        if answer.HasField("refused"):
            self._end(operation, Refused(answer.seq, answer.refused))
            return False
        if answer.HasField("rejected"):
            error = from_wire(answer.rejected)
            if error.code is not Code.TOO_MANY:
                self._reject(operation, error)
                return False
        elif now >= operation.deadline and not operation.inherited:
            self._tell_unknown(operation, answer.unknown)
        self._window.send_again(operation)
        return True

    def expire(self, now: float, reason: str) -> bool:
        """Tells callers who have waited long enough that the outcome is unknown. Returns whether a timeout is left."""
        timed = False
        for operation in self._window.operations.values():
            if operation.promise is not None and operation.give_up_at != NEVER:
                if now >= operation.give_up_at:
                    self._tell_unknown(operation, reason)
                else:
                    timed = True
        return timed

    def inherit(self, operation: Operation, promise: Promise, deadline: float) -> None:
        """Gives an unheard operation a new caller."""
        if operation.reported:
            self.news.append((promise, operation.word))
        else:
            operation.promise = promise
            operation.give_up_at = deadline
            operation.inherited = True

    def set_aside(self, operation: Operation) -> None:
        operation.promise = None
        self.unheard[operation.seq] = operation
        if len(self.unheard) > 2 * MAX_WINDOW:
            del self.unheard[next(iter(self.unheard))]

    def fail_all(self, error: TidelockError) -> None:
        self.subscribed = False
        for operation in self._window.operations.values():
            if not operation.reported:
                operation.word = operation.word or error
                self._report(operation)

    def _reject(self, operation: Operation, error: TidelockError) -> None:
        if error.code in (Code.GONE, Code.CONFLICT):
            self._end(operation, error)
            return
        # The seq is still free, and the cluster holds every later operation until it is used.
        self._window.settle(operation, error)
        self._report(operation)
        if operation.seq != self._window.next - 1:
            raise TidelockError(error.code, f"no operation after seq {operation.seq} happened, because of it: {error}")
        self._window.retract_newest()

    def _end(self, operation: Operation, word: Outcome | TidelockError) -> None:
        self._window.settle(operation, word)
        self._window.release(operation.seq)
        if operation.inherited and not self._puts and isinstance(word, Refused):
            # The timeout that ran out was an earlier caller's.
            operation.reset(operation.give_up_at)
            self._window.add(operation)
        else:
            self._report(operation)
        self._report_in_order()

    def _report_in_order(self) -> None:
        window = self._window
        seq = max(self._report_from, window.first)
        while seq < window.next:
            operation = window.operations.get(seq)
            if operation is not None:
                if operation.word is None:
                    break
                self._report(operation)
                if self._puts:
                    window.release(seq)
            seq += 1
        self._report_from = seq

    def _report(self, operation: Operation) -> None:
        operation.reported = True
        if operation.promise is not None:
            self.news.append((operation.promise, operation.word))
            operation.promise = None
        elif self.subscribed and isinstance(operation.word, (Completed, TidelockError)):
            self.inbox.append(operation.word)

    def _tell_unknown(self, operation: Operation, reason: str) -> None:
        if operation.promise is not None:
            self.news.append((operation.promise, Unknown(operation.seq, reason)))
            self.set_aside(operation)
