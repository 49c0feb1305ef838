"""What the record proves about when a request counted as waiting, and when it had ceased to."""

from .history import History
from .record import Exchange, Operation

COMMIT_S = 1.0  # Dozens of commits, and more than a handover takes.
FAILOVER_S = 2.0


def _heard_by(history: History, server: str, instant: float, stays: bool = False) -> float:
    """By when the cluster has surely saved what a server was told at that instant. Infinite if it may never.

    A failing server may forget a close, but not a request whose connection `stays` open until all is well again.
    """
    until = instant + COMMIT_S
    for fault in history.faults:
        if not fault.overlaps(instant, until):
            continue
        if server in fault.victims and not stays:
            return float("inf")
        mended = fault.recovered + COMMIT_S
        stops_parts = fault.stops_parts or server in fault.victims
        until = mended if stops_parts else min(mended, max(instant, fault.began) + FAILOVER_S + COMMIT_S)
    return until


def expiry(exchange: Exchange) -> float:
    """The earliest instant at which the request may time out. Its answer is read some time later."""
    return float(exchange.sent + exchange.request["timeoutMs"] / 1000)


def is_saved(history: History, exchange: Exchange, instant: float, from_call: bool = False) -> bool:
    """It counts from its receipt, or from when its bytes reached the server's socket, however late they are read."""
    if exchange.receipt_s is not None and exchange.sent + exchange.receipt_s <= instant:
        return True
    arrived = exchange.sent + (0 if from_call else exchange.leaving_s)
    return _heard_by(history, exchange.server, arrived, stays=True) <= min(instant, exchange.ended)


def is_asked_for(history: History, waiter: Operation, other: Operation, from_call: bool = False) -> bool:
    """Whether the waiter was saved before the other was sent, and neither timed out nor withdrew before its answer.

    No fault matters once it is saved, nor does a connection that the server's side has broken.
    """
    return other.sent < waiter.answered and any(
        other.answered < min(_end(later) for later in waiter.exchanges if later.sent >= each.sent)
        and is_saved(history, each, other.sent, from_call) for each in waiter.exchanges)


def counts(history: History, waiter: Operation, other: Operation, from_call: bool = False) -> bool:
    """Whether the waiter was asked for, and not behind a gap in its client's requests."""
    return is_asked_for(history, waiter, other, from_call) and all(
        each.answered < other.sent or is_asked_for(history, each, other, from_call) for each in history.operations
        if (each.port, each.client) == (waiter.port, waiter.client) and each.seq < waiter.seq)


def _end(exchange: Exchange) -> float:
    return min(expiry(exchange), exchange.ended) if exchange.hung_up and not exchange.stays else expiry(exchange)


def check_withdrawals(history: History) -> None:
    """No step uses a request whose client had long since closed each of its connections, at servers that were well."""
    for operations in history.steps.values():
        earliest = max(each.sent for each in operations)
        latest = min(each.answered for each in operations)
        for operation in operations:
            asked = [each for each in operation.exchanges if each.sent < latest]
            if asked and all(each.hung_up and not each.stays and history.is_well(each.server, each.sent, each.ended)
                             and _heard_by(history, each.server, each.ended) < earliest for each in asked):
                history.report("withdrawal", f"{operation} fired {earliest - asked[-1].ended:.1f} s after its client "
                                             f"hung up at {asked[-1].server}, {history.moment(earliest)}")
