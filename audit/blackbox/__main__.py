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
from pathlib import Path
from random import Random

from .cluster import TIDELOCK, Cluster, Stuck
from .drive import drive
from .faults import AIMED_KINDS, KINDS, Plan
from .probes import run_probes
from .record import Finding, Record
from .report import report
from .suites import SUITES


def _options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="audit/run", description=__doc__, epilog=(
        "Exits with 1 if a promise is broken or the interface differs, and with 4 if only a time limit was missed."))
    parser.add_argument("--seed", type=int, default=1, help="picks the faults and what clients do")
    parser.add_argument("--seconds", type=float, default=0, help="of faults; each kind happens at least once")
    kinds = KINDS + [kind for aimed in AIMED_KINDS.values() for kind in aimed]
    parser.add_argument("--faults", nargs="+", choices=kinds, metavar="KIND", help=", ".join(kinds))
    parser.add_argument("--share", type=float, default=1, help="of those kinds to use, drawn by the seed; one at least")
    parser.add_argument("--targets", nargs="+", default=[], metavar="ID", help="pick single victims among these")
    parser.add_argument("--suite", choices=SUITES, default="all", help="which connectors, on how many servers")
    parser.add_argument("--launcher", type=Path, default=TIDELOCK, help="another build's bin/tidelock, to check that")
    parser.add_argument("--only", choices=["probes", "faults"], help="run one half")
    parser.add_argument("--port", type=int, default=24000, help="the first of the loopback ports, about four a server")
    parser.add_argument("--record", type=Path, help="judge this record of an earlier run, with no cluster")
    options = parser.parse_args()
    options.faults = options.faults or SUITES[options.suite].kinds
    drawn = Random(options.seed).sample(options.faults, len(options.faults))
    left_out = drawn[max(1, round(options.share * len(drawn))):]
    options.faults = [kind for kind in options.faults if kind not in left_out]
    streams = any(role.streams for case in SUITES[options.suite].cases for role in case.roles)
    if streams and not options.record and not importlib.util.find_spec("tidelock"):
        parser.error("this suite needs the Python client: run clients/python/build, "
                     "and put clients/python/target/venv/bin first in PATH")
    return options


async def _run(options: argparse.Namespace, folder: Path, record: Record) -> list[Finding]:
    suite = SUITES[options.suite]
    cluster = Cluster(folder, options.port, suite.servers, str(options.launcher.resolve()))
    cluster.environment["TIDELOCK_JAVA_OPTS"] = f"{suite.java_options} {os.environ.get('TIDELOCK_JAVA_OPTS', '')}"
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


def main() -> int:
    options = _options()
    if options.record:
        return report(options.suite, Record.load(options.record), [])
    signal.signal(signal.SIGTERM, lambda *_: signal.raise_signal(signal.SIGINT))
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    gc.set_threshold(700, 10, 10**9)  # A full collection over the record would be timed as the cluster's wait.
    folder = Path(tempfile.mkdtemp(prefix="tidelock-audit-"))
    print(f"Seed {options.seed}, in {folder}", flush=True)
    record = Record()
    code = report(options.suite, record, asyncio.run(_run(options, folder, record)))
    if code == 0:
        shutil.rmtree(folder)
    else:
        print(f"The record, the connectors and the servers' logs are kept in {folder}")
    return code


sys.exit(main())
