"""Checks a whole record against every promise but the time limits."""

from .cases import Case
from .history import History
from .outcomes import check_outcomes
from .record import Finding, Operation, Record
from .waiting import check_withdrawals


def judge(record: Record, operations: list[Operation], cases: list[Case]) -> list[Finding]:
    findings = list(check_outcomes(record, operations))
    healed = max((fault.recovered for fault in record.faults), default=0.0)
    for case in cases:
        history = History(case.name, [each for each in operations if each.connector == case.name], record.faults)
        for meaning in case.meanings:
            meaning(history)
        check_withdrawals(history)
        history.check_order()
        if not any(each.is_put and each.step and each.sent > healed for each in history.operations):
            history.report("progress", "no put completed after the last fault")
        findings += history.findings
    return findings
