"""Seeded faults, one at a time, each followed by a wait until every copy has caught up."""

import asyncio
import os
import shutil
from dataclasses import dataclass
from itertools import count
from random import Random
from signal import SIGCONT, SIGKILL, SIGSTOP, SIGTERM

from .cases import Case
from .cluster import Cluster
from .neighbours import crowd, hoard
from .record import Fault, Record
from .wire import now

KINDS = ["kill", "kill-all", "pause", "cut-server", "cut-site", "mute-server", "deafen-server", "mute-site",
         "deafen-site", "empty-disk", "old-disk", "kill-three", "pause-three", "split-all", "empty-disk-all",
         "old-disk-all", "terminate", "redeploy", "strand-three", "hoard", "crowd"]
# They show what a fault met. They are no evidence for a promise, and include the background load's.
COUNTERS = ["early_votes", "pledge_recoveries", "recovered_copies", "parcels_passed"]


@dataclass(frozen=True)
class Plan:
    cases: list[Case]
    kinds: list[str]
    seconds: float
    targets: list[str]  # Where faults of one server or site fall. Empty means anywhere.


async def inject_faults(cluster: Cluster, record: Record, plan: Plan, random: Random) -> None:
    """Goes on for the plan's time, and at least until each kind has happened once."""
    deadline = now() + plan.seconds
    kinds = plan.kinds
    for index in count():
        if index >= len(kinds) and now() > deadline:
            return
        if index % len(kinds) == 0:
            kinds = random.sample(kinds, len(kinds))
        kind = kinds[index % len(kinds)]
        cluster.shunned = victims = await _victims(cluster, plan, kind, random)
        before = await cluster.counts(COUNTERS)
        await asyncio.sleep(random.uniform(1, 2))
        fault = Fault(kind, victims, now(), float("inf"), float("inf"), os.getloadavg()[0])
        record.faults.append(fault)
        if kind == "redeploy":
            await _redeploy(cluster, plan.cases, record, random)
        else:
            await _suffer(cluster, kind, victims, random)
        fault.lifted = now()
        await cluster.require_intact()
        await cluster.await_health()
        fault.recovered = now()
        cluster.shunned = []
        counts = (await cluster.counts(COUNTERS) - before).items()
        met = ", ".join(f"{sum(n for (_, name), n in counts if name == each)} {each}" for each in COUNTERS)
        print(f"  {kind} {','.join(victims)}: {fault.lifted - fault.began:.1f} s, "
              f"healthy {fault.recovered - fault.lifted:.1f} s later; {met}", flush=True)
        # Long enough for leaders to start going home, so that the next fault may meet a handover.
        await asyncio.sleep(random.uniform(0, 3))


async def upgrade(cluster: Cluster, record: Record, launcher: str, random: Random) -> None:
    """Kills every server of the earlier release at once, and starts the new one on their data."""
    cluster.launcher = launcher
    await inject_faults(cluster, record, Plan([], ["kill-all"], 0, []), random)


async def _victims(cluster: Cluster, plan: Plan, kind: str, random: Random) -> list[str]:
    servers = cluster.servers()
    chosen = random.choice(plan.targets or sorted(servers))
    if kind in ("redeploy", "hoard", "crowd"):
        return []
    if kind == "strand-three":
        return await _leader_and_followers(cluster, plan.cases, random)
    if kind.endswith(("-all", "-three")):
        return random.sample(sorted(servers), len(servers) if kind.endswith("-all") else 3)
    if kind.endswith("-site"):
        return [name for name in servers if servers[name]["site"] == servers[chosen]["site"]]
    return [chosen]


async def _leader_and_followers(cluster: Cluster, cases: list[Case], random: Random) -> list[str]:
    """Those of a fragment that can go on negotiating with a fragment whose server is none of them."""
    names = {case.name for case in cases}
    connectors = [each["fragments"] for each in (await cluster.status())["connectors"] if each["name"] in names]
    fragment = random.choice([each for fragments in connectors for each in fragments
                              if any(other["server"] not in each["copies"] for other in fragments)])
    return [fragment["server"], *(name for name in fragment["copies"] if name != fragment["server"])]


async def _suffer(cluster: Cluster, kind: str, victims: list[str], random: Random) -> None:
    hold_s = random.uniform(3, 5)
    if kind.startswith("pause"):
        cluster.signal(victims, SIGSTOP)
        try:
            await asyncio.sleep(hold_s)
        finally:
            cluster.signal(victims, SIGCONT)
    elif kind == "hoard":
        await hoard(cluster)
    elif kind == "crowd":
        await crowd(cluster, hold_s, f"crowd-{random.getrandbits(32)}")
    elif kind == "split-all":
        await _hold_apart(cluster, hold_s, ["a", "b,c"], ["b", "c"])
    elif kind == "strand-three":
        # The leader still reaches clients and deciders, so it answers steps that its own log will never have.
        await _hold_apart(cluster, hold_s, [victims[0], ",".join(victims[1:])])
    elif kind.endswith(("-server", "-site")):
        await _partition(cluster, kind, victims, hold_s)
    else:
        await _crash(cluster, kind, victims, hold_s)


async def _redeploy(cluster: Cluster, cases: list[Case], record: Record, random: Random) -> None:
    """A change must keep every item, cell, outcome and saved request, so it is judged as if nothing had changed."""
    turn = sum(fault.kind == "redeploy" for fault in record.faults[:-1])
    slots = asyncio.Semaphore(3)

    async def change(case: Case, sites: dict[str, str]) -> None:
        async with slots:
            began = now()
            if case.rewrites:
                await cluster.deploy(case.name, case.rewrites[turn % len(case.rewrites)], sites, case.spread)
            else:
                await cluster.move(case.name, sites, case.spread)
            record.faults[-1].changes[case.name] = [began, now()]

    await asyncio.gather(*(change(case, {node: random.choice("abc") for node in case.sites})
                           for case in cases if case.sites and (case.is_moved or not case.timed)))


async def _partition(cluster: Cluster, kind: str, victims: list[str], hold_s: float) -> None:
    servers = cluster.servers()
    label = "site" if kind.endswith("-site") else "id"
    inside = {servers[name][label] for name in victims}
    sides = [",".join(inside), ",".join(sorted({entry[label] for entry in servers.values()} - inside))]
    if kind.startswith("deafen"):
        sides.reverse()
    one_way = [] if kind.startswith("cut") else ["--one-way"]
    await _hold_apart(cluster, hold_s, sides + one_way)


async def _hold_apart(cluster: Cluster, hold_s: float, *partitions: list[str]) -> None:
    for arguments in partitions:
        await cluster.must("fault", "partition", *arguments, "--dir", str(cluster.data))
    await asyncio.sleep(hold_s)
    await cluster.must("fault", "heal", "--dir", str(cluster.data))


async def _crash(cluster: Cluster, kind: str, victims: list[str], hold_s: float) -> None:
    """Only the first victim's disk is harmed."""
    data = cluster.servers()[victims[0]]["dataDir"]
    backup = cluster.folder / "old-disk"
    if kind.startswith("old-disk"):
        # A stopped process leaves its files as a crash would.
        cluster.signal(victims[:1], SIGSTOP)
        try:
            await asyncio.sleep(0.1)
            await asyncio.to_thread(shutil.copytree, data, backup)
        finally:
            cluster.signal(victims[:1], SIGCONT)
        await asyncio.sleep(hold_s)
        await cluster.await_health()
    cluster.signal(victims, SIGTERM if kind == "terminate" else SIGKILL)
    await cluster.await_exit(victims)
    await cluster.require_intact(but=victims)
    await asyncio.sleep(hold_s / 3)
    if "-disk" in kind:
        await asyncio.to_thread(shutil.rmtree, data)
        if kind.startswith("old-disk"):
            backup.rename(data)
        else:
            os.mkdir(data)
    await cluster.up()
