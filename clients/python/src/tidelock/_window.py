"""A session's operations, from the lowest that `done` may not pass to the newest. Guarded by the session's lock.

An operation is unsent, then sent, then settled, then reported to its caller, and at last released: a put as soon as
it is reported, and a take once its item is acknowledged.
"""

import math
from collections.abc import Callable
from typing import Any, Protocol

from tidelock import _ports_pb2 as wire
from tidelock._errors import TidelockError
from tidelock._options import MAX_WINDOW
from tidelock._values import Outcome, Payload, Refused

NEVER = math.inf
# How long after its timeout an operation waits for the cluster's own verdict.
GRACE_SECONDS = 1.0
# How far the cluster lets a seq run ahead of done.
KEPT_OUTCOMES = 2 * MAX_WINDOW

# With one more value of the largest size, a message stays under gRPC's usual limit of 4 MiB.
_MESSAGE_BYTES = 1 << 20
MAX_PUT_BYTES = 32 << 20
# Timeouts that differ by less travel as one.
_TIMEOUT_SLACK_SECONDS = 0.01
_MAX_TIMEOUT_MILLIS = 2**31 - 1


class Promise(Protocol):
    """What the futures of asyncio and of threads have in common."""

    def done(self) -> bool:
        """Whether it has a result, or was cancelled."""

    def set_result(self, result: Any, /) -> None:
        """Wakes whoever waits."""

    def set_exception(self, error: BaseException, /) -> None:
        """Wakes whoever waits, with an error."""


Word = Outcome | TidelockError
# The outcome of a call that was cancelled before it had a number.
CANCELLED = Refused(0, "cancelled")


class Call:
    """One caller's wait for one put or take."""

    __slots__ = ("promise", "deadline", "seq", "word", "cancelled", "abandoned", "told_unknown", "on_numbered")

    def __init__(self, promise: Promise, deadline: float) -> None:
        self.promise = promise
        self.deadline = deadline
        # A put's number, once it has one.
        self.seq = 0
        # Hears that number under the lock, before the put is sent.
        self.on_numbered: Callable[[int], None] | None = None
        self.word: Word | None = None
        self.cancelled = self.abandoned = self.told_unknown = False


# Promises to keep once the lock is let go. Each has its word, and the put of which that is the last word.
News = list[tuple[Promise, object, Call | None]]


class Operation:
    __slots__ = (
        "seq", "value", "call", "deadline", "give_up_at", "unsent", "first_sent_at", "word", "reported", "cancelled",
    )

    def __init__(self, value: Payload | None, call: Call | None) -> None:
        self.seq = 0
        self.value = value
        self.call = call
        self.deadline = NEVER if call is None else call.deadline
        # When the caller is told that the outcome is unknown: only once, and never if it gave no timeout.
        self.give_up_at = self.deadline + GRACE_SECONDS
        self.unsent = True
        self.first_sent_at: float | None = None
        # How it settled.
        self.word: Word | None = None
        self.reported = self.cancelled = False

    def cancel(self, now: float) -> None:
        """From now on it is sent only to be refused, and has no time left."""
        self.cancelled = True
        self.deadline = min(self.deadline, now)
        if self.give_up_at != NEVER:
            self.give_up_at = min(self.give_up_at, now + GRACE_SECONDS)


class Window:
    def __init__(self, limit: int, partition: int = 0) -> None:
        self.partition = partition
        # Those that are not released, in the order of seq.
        self.operations: dict[int, Operation] = {}
        self.first = self.next = 1
        self.unsent = self.unsettled = 0
        self.limit = limit
        # No operation below this is unsent.
        self._send_from = 1
        self._put_bytes = 0

    def start_at(self, seq: int) -> None:
        self.first = self.next = self._send_from = seq

    def has_uncancelled(self) -> bool:
        return any(each.word is None and not each.cancelled for each in self.operations.values())

    def room(self) -> int:
        """Released operations behind an unreleased one count only towards the cluster's limit."""
        if self._put_bytes >= MAX_PUT_BYTES:
            return 0
        return min(self.limit - len(self.operations), KEPT_OUTCOMES - (self.next - self.first))

    def room_for(self, bytes_each: int) -> int:
        return min(self.room(), (MAX_PUT_BYTES - self._put_bytes) // bytes_each)

    def add(self, operation: Operation) -> None:
        operation.seq = self.next
        self.operations[self.next] = operation
        self.next += 1
        self.unsent += 1
        self.unsettled += 1
        if operation.value is not None:
            self._put_bytes += len(operation.value.data)

    def settle(self, operation: Operation, word: Word) -> None:
        if operation.unsent:
            operation.unsent = False
            self.unsent -= 1
        operation.word = word
        self.unsettled -= 1
        if operation.value is not None:
            self._put_bytes -= len(operation.value.data)
            operation.value = None

    def release(self, seq: int) -> None:
        del self.operations[seq]
        while self.first < self.next and self.first not in self.operations:
            self.first += 1

    def retract_newest(self) -> None:
        """Frees the newest seq, which the cluster did not use up."""
        self.next -= 1
        del self.operations[self.next]
        self._send_from = min(self._send_from, self.next)

    def send_again(self, operation: Operation) -> None:
        if operation.word is None and not operation.unsent:
            operation.unsent = True
            self.unsent += 1
            self._send_from = min(self._send_from, operation.seq)

    def fill(self, request: wire.Request, now: float) -> None:
        """Moves unsent operations into the request, as many as fit one message."""
        free_bytes = _MESSAGE_BYTES
        self._send_from = max(self._send_from, self.first)
        while self._send_from < self.next and free_bytes > 0:
            head = self.operations.get(self._send_from)
            if head is None or not head.unsent:
                self._send_from += 1
            else:
                free_bytes = self._add_run(request, head, free_bytes, now)

    def _add_run(self, request: wire.Request, head: Operation, free_bytes: int, now: float) -> int:
        opaque = head.value is not None and head.value.opaque
        earliest = head.deadline - _TIMEOUT_SLACK_SECONDS
        latest = head.deadline + _TIMEOUT_SLACK_SECONDS
        values = []
        seq = head.seq
        deadline = head.deadline
        waited = 0 if head.first_sent_at is None else now - head.first_sent_at
        while free_bytes > 0:
            operation = self.operations.get(seq)
            if operation is None or not operation.unsent or not earliest <= operation.deadline <= latest:
                break
            if operation.cancelled != head.cancelled:
                break
            if operation.value is not None:
                if operation.value.opaque != opaque:
                    break
                values.append(operation.value.data)
                free_bytes -= len(operation.value.data)
            if operation.deadline > deadline:
                deadline = operation.deadline
            operation.unsent = False
            if operation.first_sent_at is None:
                operation.first_sent_at = now
            seq += 1
        self.unsent -= seq - head.seq
        self._send_from = seq
        run: wire.Puts | wire.Takes
        if values:
            run = request.puts.add(first_seq=head.seq, values=values, opaque=opaque)
        else:
            run = request.takes.add(first_seq=head.seq, count=seq - head.seq)
        run.cancelled = head.cancelled
        run.waited_ms = min(_MAX_TIMEOUT_MILLIS, int(waited * 1000))
        if deadline != NEVER:
            # The cluster times each arrival afresh, so a repeat carries only what is left.
            run.timeout_ms = min(_MAX_TIMEOUT_MILLIS, max(0, math.ceil((deadline - now) * 1000)))
        return free_bytes
