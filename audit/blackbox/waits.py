"""How long clients waited. This depends on the machine, so it is reported apart from the other promises."""

from collections.abc import Iterator
from itertools import pairwise

from .cases import FED, Case
from .clients import GRACE_S
from .history import History
from .record import Fault, Finding, Operation, Record
from .waiting import FAILOVER_S, is_saved


def _waits(case: Case, history: History, start: float = 0) -> Iterator[tuple[Operation, float]]:
    """A put must wait while later takes queue behind one that is stuck unsaved at a failing server. All else counts."""
    takes = [each for each in history.operations if each.port == case.waiting_port]
    seq_in = {take.step: take.seq for take in takes if take.step}
    spans = [(take, max(exchange.sent, fault.began), min(exchange.ended, fault.lifted))
             for take, successor in pairwise(takes) for exchange in take.exchanges for fault in history.faults
             if exchange.server in fault.victims and fault.overlaps(exchange.sent, exchange.ended)
             and successor.sent < exchange.ended and not is_saved(history, exchange, fault.began)]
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
    """For each restart in a cut, the longest wait after the return. The heal comes at least 4 s later."""
    for fault in record.faults:
        if fault.rejoined:
            back, healed = fault.rejoined
            waits = [(wait_s, case.name) for case in cases if case.timed
                     for put, wait_s in _waits(case, _history(case, record, operations), back)
                     if back < put.answered and put.sent < healed]
            if waits:
                yield fault, max(waits)[1], max(waits)[0]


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
        if late_s >= GRACE_S and not any(
                exchange.server in fault.victims and fault.kind.startswith(("pause", "kill", "old", "empty", "term"))
                and fault.overlaps(exchange.sent, exchange.ended) for fault in record.faults):
            yield Finding("prompt-answer", f"{exchange.server} had not answered {late_s:.1f} s after the timeout of "
                                           f"{str(exchange.request)[:120]}, sent at {exchange.sent:.3f}")
