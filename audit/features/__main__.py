"""Drives connectors with all the newer features through faults, changes, moves and backups, and judges the record.

It then restores a backup from amid that run into another cluster, and does the same there.
"""

import argparse
import asyncio
import os
import resource
import shutil
import signal
import sys
import tempfile
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from pathlib import Path
from random import Random

from blackbox.cluster import TIDELOCK, Cluster, Stuck
from blackbox.faults import Plan, inject_faults
from blackbox.record import Finding, Record

from . import haul, mail, pairs, streams, topic
from .libraries import COMMANDS, Puppet
from .lines import Scene
from .performance import inherit, judge, perform
from .record import Json, save
from .stage import Play
from .upkeep import Operator

PLAYS = {play.name: play for play in (topic.TOPIC, mail.CALLS, mail.LETTERS, haul.HAUL, pairs.PAIRS, streams.RING,
                                      streams.STREAM)}
FAULTS = ["kill", "pause", "terminate", "cut-server", "cut-site", "deafen-server", "empty-disk", "old-disk", "kill-all",
          "pause-three"]


def _options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="audit/together", description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=0, help="of faults; each kind happens at least once")
    parser.add_argument("--faults", nargs="+", default=FAULTS, metavar="KIND", help="as for audit/run")
    parser.add_argument("--plays", nargs="+", choices=PLAYS, default=list(PLAYS))
    parser.add_argument("--servers", type=int, default=6, help="with six, servers are drained and copies converted")
    parser.add_argument("--copies", type=int, choices=[3, 5], default=3, help="at the start")
    parser.add_argument("--heap", default="1g", help="of each server")
    parser.add_argument("--large", type=float, default=0.02, help="the share of items that have up to 80 KB")
    parser.add_argument("--restores", type=int, default=2, help="how often to go on from a backup of the run before")
    parser.add_argument("--port", type=int, default=24000, help="the first of the loopback ports, about four a server")
    return parser.parse_args()


@asynccontextmanager
async def _scene(options: argparse.Namespace, folder: Path, size: int, copies: int, random: Random,
                 findings: list[Finding]) -> AsyncIterator[Scene]:
    folder.mkdir()
    cluster = Cluster(folder, options.port, size, TIDELOCK, copies)
    cluster.findings = findings
    cluster.environment["TIDELOCK_JAVA_OPTS"] = f"-Xmx{options.heap} {os.environ.get('TIDELOCK_JAVA_OPTS', '')}"
    scene = Scene(cluster, random, options.large)
    try:
        await cluster.up()
        await cluster.await_health()
        yield scene
    except* Stuck as stuck:
        scene.report("progress", f"the run could not finish, so its record was not judged: {stuck.exceptions[0]!r}")
        (folder / "status.json").write_bytes((await scene.once("status", {}, 10)).body)
    finally:
        await cluster.down()
        save(scene.ops, folder / "record.jsonl")


async def _act(scene: Scene, plays: list[Play], operator: Operator, faults: Plan) -> None:
    async def trouble() -> None:
        await asyncio.sleep(10)
        async with asyncio.TaskGroup() as group:
            group.create_task(operator.work())
            await inject_faults(scene.cluster, Record(), faults, Random(scene.random.random()))
            operator.working = False
        print(f"  The operator's calls, with their status or exit code: {dict(sorted(operator.deeds.items()))}")

    puppets = {language: await Puppet.start(scene, language) for language in COMMANDS}
    try:
        await perform(scene, plays, puppets, trouble())
    finally:
        await asyncio.gather(*(puppet.stop() for puppet in puppets.values()))
    await judge(scene, plays)


async def _run(options: argparse.Namespace, folder: Path) -> list[Finding]:
    findings: list[Finding] = []
    versions: dict[str, list[Json]] = {}
    random, plays = Random(options.seed), [PLAYS[name] for name in options.plays]
    async with _scene(options, folder / "first", options.servers, options.copies, random, findings) as scene:
        operator = Operator(scene, plays, versions)
        await operator.deploy()
        await _act(scene, plays, operator, Plan([], options.faults, options.seconds, []))
    for index in range(1, options.restores + 1):
        if findings or not operator.backups:
            break
        backup, ops = random.choice(operator.backups), scene.ops
        print(f"Going on from {backup.folder.relative_to(folder)}", flush=True)
        async with _scene(options, folder / f"restored-{index}", 3, 3, random, findings) as scene:
            await scene.cluster.must("restore", str(backup.folder))
            await inherit(scene, ops, backup)
            operator = Operator(scene, plays, versions)
            await _act(scene, plays, operator, Plan([], [random.choice(options.faults)], 25, []))
    return findings


def main() -> int:
    options = _options()
    # A shell has its background jobs ignore SIGINT.
    signal.signal(signal.SIGINT, signal.default_int_handler)
    signal.signal(signal.SIGTERM, lambda *_: signal.raise_signal(signal.SIGINT))
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    folder = Path(tempfile.mkdtemp(prefix="tidelock-together-"))
    print(f"Seed {options.seed}, in {folder}", flush=True)
    findings = asyncio.run(_run(options, folder))
    print(f"Broken promises: {len(findings)}")
    if findings:
        print(f"The records and the logs are kept in {folder}")
    else:
        shutil.rmtree(folder)
    return 1 if findings else 0


sys.exit(main())
