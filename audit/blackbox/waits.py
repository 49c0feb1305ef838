"""How long clients waited. This depends on the machine, so it is reported apart from the other promises."""

from collections.abc import Iterator

from .cases import FED, Case
from .clients import GRACE_S
from .history import History
from .record import Exchange, Fault, Finding, Operation, Record
from .waiting import COMMIT_S, FAILOVER_S


def _waits(case: Case, history: History, start: float = 0) -> Iterator[tuple[Operation, float]]:
    moves = [fault for fault in history.faults if fault.kind == "redeploy"]
    ports = {role.port for role in case.roles if role.method == "put" and role.shuns}
    for put in history.operations:
        if put.port in ports and not any(move.overlaps(put.sent, put.answered) for move in moves):
            yield put, put.answered - max(start, put.sent)
    if case is FED:
        # A follower that fails holds up no put, only the items that it was to send.
        put_at = {put.item: put.answered for put in history.at("in")}
        for take in history.at("out"):
            yield take, take.answered - max(start, take.sent, put_at.get(take.item, take.sent))


def _history(case: Case, record: Record, operations: list[Operation]) -> History:
    return History(case.name, [each for each in operations if each.connector == case.name], record.faults)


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
    """Infinite if the connector needed the heal."""
    waits = {put: wait_s for put, wait_s in _waits(case, history, back) if back < put.answered and put.sent < healed}
    served = any(put.step and put.answered < healed for put in waits)
    return max(waits.values(), default=0) if served else float("inf")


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
