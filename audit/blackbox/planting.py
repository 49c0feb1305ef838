"""Plants errors in copies of a real record, to show that a clean verdict on it means something."""

from collections.abc import Callable, Iterator
from dataclasses import replace
from random import Random

from .cases import Case
from .history import History
from .judge import judge
from .record import LATE_REQUEST, Operation, Record, operations_of
from .waiting import expiry, is_asked_for


def _vanish(take: Operation, _: Operation) -> None:
    for exchange in take.settled:
        exchange.status, exchange.answer = 409, {"outcome": "refused", "reason": "timeout"}
        exchange.request = {**exchange.request, "timeoutMs": 0}


def _time_out(take: Operation, _: Operation) -> None:
    """The take waits in vain for all its time, so its item was lost."""
    for exchange in take.settled:
        exchange.status, exchange.answer = 409, {"outcome": "refused", "reason": "timeout"}
        exchange.ended = max(exchange.ended, expiry(exchange))


def _double(take: Operation, other: Operation) -> None:
    for exchange in take.settled:
        exchange.answer = {**exchange.answer, "value": other.value}


def _swap(take: Operation, other: Operation) -> None:
    _double(take, other)
    _double(other, take)


def _answer_early(take: Operation, _: Operation) -> None:
    for exchange in take.exchanges:
        exchange.sent -= 30
        exchange.ended -= 30


ERRORS: list[Callable[[Operation, Operation], None]] = [_vanish, _double, _swap, _answer_early]
# These may rightly lose or repeat items, or have no reader.
_FORGIVING = ("variable", "newest", "overflow", "turns", "absent-reader", "gone-reader", "leaving-lossy")


def _must_flow(history: History, take: Operation) -> bool:
    """Whether it or a later take surely waited. Just after a start none has, and `lossy` may then rightly lose."""
    put = next(each for each in history.steps[take.step] if each.is_put)
    return any(is_asked_for(history, later, put) for later in history.at(take.port) if later.seq >= take.seq)


def plant_errors(record: Record, cases: list[Case], random: Random) -> Iterator[tuple[str, bool]]:
    """Names each planted error, and says whether it was caught."""
    for case in cases:
        if case.name.startswith(_FORGIVING):
            continue
        exchanges = [each for each in record.exchanges if each.request["port"].startswith(f"{case.name}/")]
        error = random.choice(ERRORS)
        copy = Record([replace(each) for each in exchanges], record.faults)
        history = History(case.name, operations_of(copy), copy.faults)
        takes = [each for each in history.operations if each.step and not each.is_put]
        take = takes[random.randrange(1, max(2, len(takes) // 4))]
        if error is _vanish and case.name.startswith("lossy"):
            error = _time_out
            take = next(each for each in takes if each.seq >= take.seq and _must_flow(history, each))
        # Far apart, since neighbours whose puts overlapped may rightly change places.
        error(take, takes[-1])
        yield f"{error.__name__[1:]} at {take}", any(
            finding.rule != LATE_REQUEST for finding in judge(copy, operations_of(copy), [case]))
