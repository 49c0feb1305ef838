"""How long clients waited. This depends on the machine, so it is reported apart from the other promises."""

from collections.abc import Iterator

from .cases import Case
from .clients import GRACE_S
from .record import Fault, Finding, Operation, Record

LIMIT_S = 2.0


def longest_waits(record: Record, operations: list[Operation],
                  cases: list[Case]) -> Iterator[tuple[Fault, float, Operation]]:
    """For each fault with a surviving side, the slowest always-enabled put from its start to the next fault's."""
    timed = {case.name for case in cases if case.timed}
    puts = [each for each in operations if each.is_put and each.connector in timed]
    blackouts = [fault for fault in record.faults if fault.kind.endswith(("-all", "-three"))]
    for fault, end in zip(record.faults, [each.began for each in record.faults[1:]] + [float("inf")]):
        during = [put for put in puts if fault.began < put.answered and put.sent < end
                  and not any(blackout.overlaps(put.sent, put.answered) for blackout in blackouts)
                  and all(exchange.server not in fault.victims or exchange.sent > fault.recovered
                          for exchange in put.exchanges)]
        if during and fault not in blackouts:
            slowest = max(during, key=lambda put: put.answered - put.sent)
            yield fault, slowest.answered - slowest.sent, slowest


def check_waits(record: Record, operations: list[Operation], cases: list[Case]) -> Iterator[Finding]:
    for fault, wait_s, put in longest_waits(record, operations, cases):
        if wait_s > LIMIT_S:
            yield Finding("failover-time", f"{put} waited {wait_s:.2f} s, from {put.sent - fault.began:.1f} s after "
                                           f"{fault.kind} of {fault.victims}, at load {fault.machine_load:.0f}")
    for exchange in record.exchanges:
        late_s = exchange.ended - exchange.sent - exchange.request["timeoutMs"] / 1000
        if late_s >= GRACE_S and not any(
                exchange.server in fault.victims and fault.kind.startswith(("pause", "kill", "old", "empty", "term"))
                and fault.overlaps(exchange.sent, exchange.ended) for fault in record.faults):
            yield Finding("prompt-answer", f"{exchange.server} had not answered {late_s:.1f} s after the timeout of "
                                           f"{str(exchange.request)[:120]}, sent at {exchange.sent:.3f}")
