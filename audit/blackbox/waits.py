"""How long clients waited. This depends on the machine, so it is reported apart from the other promises."""

from collections.abc import Iterator
from itertools import pairwise

from .cases import FED, Case
from .clients import GRACE_S
from .history import History
from .record import Exchange, Fault, Finding, Operation, Record
from .waiting import COMMIT_S, FAILOVER_S, is_saved


def _stuck_takes(case: Case, history: History) -> list[tuple[Operation, float, float]]:
    """From when until when later takes queued behind one that was stuck unsaved at a failing server."""
    takes = [each for each in history.operations if each.port == case.waiting_port]
    return [(take, max(exchange.sent, fault.began), min(exchange.ended, fault.ends_for(exchange.server)))
            for take, successor in pairwise(takes) for exchange in take.exchanges for fault in history.faults
            if exchange.server in fault.victims and fault.overlaps(exchange.sent, exchange.ended)
            and successor.sent < exchange.ended and not is_saved(history, exchange, fault.began, from_call=True)]


def _waits(case: Case, history: History, start: float = 0) -> Iterator[tuple[Operation, float]]:
    """A put must wait behind a stuck take. All else counts."""
    seq_in = {take.step: take.seq for take in history.at(case.waiting_port)}
    spans = _stuck_takes(case, history)
    moves = [fault for fault in history.faults if fault.kind == "redeploy"]
    ports = {role.port for role in case.roles if role.method == "put" and role.shuns}
    next_served = float("inf")  # The take that gets this put's item or, if that is lost, the next one that flows.
    for put in reversed([each for each in history.operations if each.port in ports]):
        next_served = seq_in.get(put.step or "", next_served)
        stuck = [(since, min(until, put.answered)) for take, since, until in spans
                 if max(since, put.sent) < min(until, put.answered)
                 and (take.seq == next_served if take.step else take.seq < next_served)]
        if not any(move.overlaps(put.sent, put.answered) for move in moves):
            yield put, _time_outside(max(start, put.sent), put.answered, stuck)
    if case is FED:
        # A follower that fails holds up no put, only the items that it was to send.
        put_at = {put.item: put.answered for put in history.at("in")}
        for take in history.at("out"):
            yield take, take.answered - max(start, take.sent, put_at.get(take.item, take.sent))


def _history(case: Case, record: Record, operations: list[Operation]) -> History:
    return History(case.name, [each for each in operations if each.connector == case.name], record.faults)


def _time_outside(start: float, end: float, spans: list[tuple[float, float]]) -> float:
    total_s = 0.0
    for since, until in sorted(spans):
        total_s += max(0, since - start)
        start = max(start, until)
    return total_s + end - start


def longest_waits(record: Record, operations: list[Operation],
                  cases: list[Case]) -> Iterator[tuple[Fault, float, Operation]]:
    """For each fault with a surviving side, the slowest always-enabled put from its start to the next fault's."""
    wait_s = {put: seconds for case in cases if case.timed
              for put, seconds in _waits(case, _history(case, record, operations))}
    blackouts = [fault for fault in record.faults if fault.is_blackout]
    for fault, end in zip(record.faults, [each.began for each in record.faults[1:]] + [float("inf")]):
        during = [put for put in wait_s if fault.began < put.answered and put.sent < end
                  and not any(blackout.overlaps(put.sent, put.answered) for blackout in blackouts)
                  and all(exchange.server not in fault.victims or exchange.sent > fault.recovered
                          for exchange in put.exchanges)]
        if during and fault not in blackouts:
            slowest = max(during, key=wait_s.__getitem__)
            yield fault, wait_s[slowest], slowest


def resumptions(record: Record, operations: list[Operation], cases: list[Case]) -> Iterator[tuple[Fault, str, float]]:
    """For each restart in a cut, the longest wait after the return."""
    for fault in record.faults:
        if fault.rejoined:
            waits = {case.name: _wait_in_cut(case, _history(case, record, operations), *fault.rejoined)
                     for case in cases if case.timed}
            if waits:
                yield fault, max(waits, key=waits.__getitem__), max(waits.values())


def _wait_in_cut(case: Case, history: History, back: float, healed: float) -> float:
    """Infinite if the connector needed the heal, and no stuck take was the reason."""
    waits = {put: wait_s for put, wait_s in _waits(case, history, back) if back < put.answered and put.sent < healed}
    served = any(put.step and put.answered < healed for put in waits)
    stuck = any(max(back, since) < min(healed, until) for _, since, until in _stuck_takes(case, history))
    return max(waits.values(), default=0) if served or stuck else float("inf")


def check_waits(record: Record, operations: list[Operation], cases: list[Case]) -> Iterator[Finding]:
    for fault, name, wait_s in resumptions(record, operations, cases):
        if wait_s > FAILOVER_S:
            yield Finding("restart-time", f"{name} waited {wait_s:.2f} s with the server back, in {fault.kind} "
                                          f"of {fault.victims}, at load {fault.machine_load:.0f}")
    for fault, wait_s, put in longest_waits(record, operations, cases):
        if wait_s > FAILOVER_S:
            yield Finding("failover-time", f"{put} waited {wait_s:.2f} s, from {put.sent - fault.began:.1f} s after "
                                           f"{fault.kind} of {fault.victims}, at load {fault.machine_load:.0f}")
    for exchange in record.exchanges:
        late_s = exchange.ended - exchange.sent - exchange.request["timeoutMs"] / 1000
        is_unread = exchange.unread_s - exchange.leaving_s > COMMIT_S
        if (late_s < GRACE_S and not is_unread) or any(_is_stopped(exchange, fault) for fault in record.faults):
            continue
        if is_unread:
            yield Finding("prompt-read", f"{exchange.request['port']} was asked through {exchange.journey}")
        if late_s >= GRACE_S:
            yield Finding("prompt-answer", f"no answer {late_s:.1f} s after the timeout of "
                                           f"{str(exchange.request)[:120]}, sent to {exchange.journey}")


def _is_stopped(exchange: Exchange, fault: Fault) -> bool:
    """A server that is only cut off, or has started again, must answer in time."""
    stopped = fault.victims[:1] if fault.kind.endswith("-in-cut") else fault.victims
    return (exchange.server in stopped and fault.kind.startswith(("pause", "kill", "old", "empty", "term"))
            and fault.began < exchange.ended and exchange.sent < fault.ends_for(exchange.server))
