"""Counts the chances that faults gave a connector to overlook a waiting request. A run with none shows nothing."""

from collections import Counter, defaultdict

from .cases import Case
from .history import History
from .record import Operation, Record
from .waiting import is_asked_for

STALL_S = 0.1  # Several times what a step takes without a change of leader.


def exposures(record: Record, operations: list[Operation], cases: list[Case]) -> dict[str, Counter[str]]:
    """By kind of fault and of connector, the stalled operations that a request is known to have waited throughout."""
    counts: dict[str, Counter[str]] = defaultdict(Counter)
    for case in cases:
        if not case.waiting_port:
            continue
        history = History(case.name, [each for each in operations if each.connector == case.name], record.faults)
        waiters = [each for each in history.operations if each.port == case.waiting_port]
        for stalled in history.at(case.roles[0].port):
            faults = [fault for fault in record.faults if fault.began < stalled.answered]
            if (faults and stalled.answered - stalled.sent > STALL_S
                    and any(is_asked_for(history, waiter, stalled) for waiter in waiters)):
                counts[faults[-1].kind][case.name.rpartition("-")[0]] += 1
    return counts
