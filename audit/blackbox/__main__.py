"""Starts a cluster, probes its interface, drives it through faults, and judges the record."""

import argparse
import asyncio
import gc
import importlib.util
import os
import resource
import shutil
import signal
import sys
import tempfile
from collections import Counter
from pathlib import Path
from random import Random

from .cases import SUITES, Case
from .cluster import TIDELOCK, Cluster, Stuck
from .drive import drive
from .exposure import exposures
from .faults import AIMED_KINDS, KINDS, Plan
from .judge import judge
from .planting import plant_errors
from .probes import run_probes
from .record import Finding, Record, operations_of
from .waits import check_waits, longest_waits, resumptions


def _options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="audit/run", description=__doc__, epilog=(
        "Exits with 1 if a promise is broken or the interface differs, and with 4 if only a time limit was missed."))
    parser.add_argument("--seed", type=int, default=1, help="picks the faults and what clients do")
    parser.add_argument("--seconds", type=float, default=0, help="of faults; each kind happens at least once")
    kinds = KINDS + [kind for aimed in AIMED_KINDS.values() for kind in aimed]
    parser.add_argument("--faults", nargs="+", choices=kinds, metavar="KIND", help=", ".join(kinds))
    parser.add_argument("--targets", nargs="+", default=[], metavar="ID", help="pick single victims among these")
    parser.add_argument("--suite", choices=SUITES, default="all", help="which connectors, on how many servers")
    parser.add_argument("--launcher", type=Path, default=TIDELOCK, help="another build's bin/tidelock, to check that")
    parser.add_argument("--only", choices=["probes", "faults"], help="run one half")
    parser.add_argument("--port", type=int, default=24000, help="the first of the loopback ports, about four a server")
    parser.add_argument("--record", type=Path, help="judge this record of an earlier run, with no cluster")
    options = parser.parse_args()
    options.faults = options.faults or AIMED_KINDS.get(options.suite, KINDS)
    streams = any(role.streams for case in SUITES[options.suite].cases for role in case.roles)
    if streams and not options.record and not importlib.util.find_spec("tidelock"):
        parser.error("this suite needs the Python client: run clients/python/build, "
                     "and put clients/python/target/venv/bin first in PATH")
    return options


async def _run(options: argparse.Namespace, folder: Path, record: Record) -> list[Finding]:
    suite = SUITES[options.suite]
    cluster = Cluster(folder, options.port, suite.servers, str(options.launcher.resolve()))
    findings = cluster.findings
    try:
        await cluster.up()
        await cluster.await_health()
        if options.only != "faults" and options.suite == "all":
            findings += await run_probes(cluster)
        if options.only != "probes":
            plan = Plan(suite.cases, options.faults, options.seconds, options.targets)
            await drive(cluster, record, plan, options.seed)
    except Stuck as stuck:
        findings.append(Finding("progress", f"{stuck}. The run ends undrained, so items and steps will seem lost."))
    finally:
        await cluster.down()
        record.save(folder / "record.jsonl")
    return findings


def _print(title: str, findings: list[Finding]) -> None:
    print(f"{title}: {len(findings)} {dict(Counter(finding.rule for finding in findings)) or ''}")
    shown: Counter[str] = Counter()
    for finding in findings:
        shown[finding.rule] += 1
        if shown[finding.rule] <= 8 or finding.rule == "interface":
            print(f"  [{finding.rule}] {finding.text}")


def _missed_plants(record: Record, cases: list[Case]) -> list[Finding]:
    planted = dict(plant_errors(record, cases, Random(0)))
    print(f"Caught {sum(planted.values())} of {len(planted)} errors planted in copies of this record")
    return [Finding("audit", f"missed the planted {error}") for error, caught in planted.items() if not caught]


def _report(record: Record, cases: list[Case], findings: list[Finding]) -> int:
    operations = operations_of(record)
    if operations:
        broken = judge(record, operations, cases)
        findings = findings + (broken or _missed_plants(record, cases))
        print(f"{len(record.exchanges)} requests, by status {dict(Counter(e.status for e in record.exchanges))}")
        print(f"{len(operations)} operations, {len({each.step for each in operations} - {None})} steps, "
              f"{len(cases)} connectors, {len(record.faults)} faults")
        for kind, counts in exposures(record, operations, cases).items():
            print(f"Stalled by {kind} while a request waited: {dict(sorted(counts.items()))}")
        print(f"Longest wait of a put on the surviving side, and the machine's load on {os.cpu_count()} cores:")
    for fault, wait_s, put in longest_waits(record, operations, cases):
        print(f"  {fault.kind:15} {','.join(fault.victims):6} {wait_s:5.2f} s  load {fault.machine_load:5.1f}  {put}")
    for fault, name, wait_s in resumptions(record, operations, cases):
        print(f"  {fault.kind} {','.join(fault.victims)}: {name} waited {wait_s:.2f} s with the server back")
    late = list(check_waits(record, operations, cases))
    _print("Missed time limits", late)
    _print("Broken promises and differences from the interface", findings)
    return 1 if findings else 4 if late else 0


def main() -> int:
    options = _options()
    cases = SUITES[options.suite].cases
    if options.record:
        return _report(Record.load(options.record), cases, [])
    signal.signal(signal.SIGTERM, lambda *_: signal.raise_signal(signal.SIGINT))
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    gc.set_threshold(700, 10, 10**9)  # A full collection over the record would be timed as the cluster's wait.
    folder = Path(tempfile.mkdtemp(prefix="tidelock-audit-"))
    print(f"Seed {options.seed}, in {folder}", flush=True)
    record = Record()
    code = _report(record, cases, asyncio.run(_run(options, folder, record)))
    if code == 0:
        shutil.rmtree(folder)
    else:
        print(f"The record, the connectors and the servers' logs are kept in {folder}")
    return code


sys.exit(main())
