"""Judges a record, each connector in a process of its own, and prints the result."""

import gc
import multiprocessing
import os
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from itertools import repeat
from random import Random

from .exposure import exposures
from .judge import judge
from .outcomes import check_step_ids
from .planting import plant_errors
from .record import LATE_REQUEST, Exchange, Fault, Finding, Record, operations_of
from .suites import SUITES
from .waits import check_waits, longest_waits, resumptions


@dataclass
class _Verdict:
    broken: list[Finding]
    late: list[Finding]
    planted: dict[str, bool]
    operations: int
    steps: set[str]
    exposures: dict[str, Counter[str]]
    waits: list[tuple[Fault, float, str]]


def _examine(suite: str, name: str, record: Record) -> _Verdict:
    cases = [case for case in SUITES[suite].cases if case.name == name]
    operations = operations_of(record)
    judged = judge(record, operations, cases)
    broken = [each for each in judged if each.rule != LATE_REQUEST]
    late = [*check_waits(record, operations, cases), *(each for each in judged if each.rule == LATE_REQUEST)]
    waits = [(fault, wait_s, repr(put)) for fault, wait_s, put in longest_waits(record, operations, cases)]
    waits += [(fault, wait_s, f"{name}, with the server back")
              for fault, _, wait_s in resumptions(record, operations, cases)]
    return _Verdict(broken, late, {} if broken else dict(plant_errors(record, cases, Random(name))), len(operations),
                    {each.step for each in operations if each.step}, exposures(record, operations, cases), waits)


def _examine_all(suite: str, record: Record) -> dict[str, _Verdict]:
    exchanges: dict[str, list[Exchange]] = defaultdict(list)
    for exchange in record.exchanges:
        exchanges[exchange.request["port"].partition("/")[0]].append(exchange)
    names = [case.name for case in SUITES[suite].cases] if exchanges else []
    with ProcessPoolExecutor(6, multiprocessing.get_context("spawn"), gc.disable) as pool:
        records = [Record(exchanges[name], record.faults) for name in names]
        return dict(zip(names, pool.map(_examine, repeat(suite), names, records)))


def _print(title: str, findings: list[Finding]) -> None:
    print(f"{title}: {len(findings)} {dict(Counter(finding.rule for finding in findings)) or ''}")
    shown: Counter[str] = Counter()
    for finding in findings:
        shown[finding.rule] += 1
        if shown[finding.rule] <= 8 or finding.rule == "interface":
            print(f"  [{finding.rule}] {finding.text}")


def _print_figures(record: Record, verdicts: list[_Verdict]) -> None:
    planted = [caught for verdict in verdicts for caught in verdict.planted.values()]
    print(f"Caught {sum(planted)} of {len(planted)} errors planted in copies of this record")
    print(f"{len(record.exchanges)} requests, by status {dict(Counter(e.status for e in record.exchanges))}")
    print(f"{sum(each.operations for each in verdicts)} operations, {sum(len(each.steps) for each in verdicts)} steps, "
          f"{len(verdicts)} connectors, {len(record.faults)} faults")
    for kind in dict.fromkeys(fault.kind for fault in record.faults):
        if counts := sum((each.exposures.get(kind, Counter()) for each in verdicts), Counter[str]()):
            print(f"Stalled by {kind} while a request waited: {dict(sorted(counts.items()))}")
    print(f"Longest wait of a put on the surviving side, and the machine's load on {os.cpu_count()} cores:")
    for fault in record.faults:
        if waits := [(wait_s, put) for each in verdicts for met, wait_s, put in each.waits if met == fault]:
            wait_s, put = max(waits)
            print(f"  {fault.kind:18} {','.join(fault.victims):8} {wait_s:5.2f} s  "
                  f"load {fault.machine_load:5.1f}  {put}")


def report(suite: str, record: Record, findings: list[Finding]) -> int:
    """Returns the exit code. `findings` are those that the record does not show."""
    verdicts = _examine_all(suite, record)
    findings = [*findings, *check_step_ids({name: verdict.steps for name, verdict in verdicts.items()})]
    for verdict in verdicts.values():
        findings += verdict.broken
        findings += [Finding("audit", f"missed the planted {error}")
                     for error, caught in verdict.planted.items() if not caught]
    late = [finding for verdict in verdicts.values() for finding in verdict.late]
    if verdicts:
        _print_figures(record, list(verdicts.values()))
    _print("Missed time limits", late)
    _print("Broken promises and differences from the interface", findings)
    return 1 if findings else 4 if late else 0
