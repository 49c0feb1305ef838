"""Seeded faults, one at a time, each followed by a wait until every copy has caught up."""

import asyncio
import os
import shutil
from contextlib import AbstractAsyncContextManager, nullcontext
from dataclasses import dataclass
from itertools import count
from random import Random
from signal import SIGCONT, SIGKILL, SIGSTOP, SIGTERM

from .cases import FED, Case
from .cluster import Cluster, Stuck
from .moving import balancing, shuttling
from .neighbours import crowd, grind, hoard
from .record import Fault, Finding, Record
from .wire import now

KINDS = ["kill", "kill-all", "pause", "cut-server", "cut-site", "mute-server", "deafen-server", "mute-site",
         "deafen-site", "empty-disk", "old-disk", "kill-three", "pause-three", "split-all", "empty-disk-all",
         "old-disk-all", "terminate", "redeploy", "strand-three", "hoard", "crowd", "grind",
         "terminate-in-cut", "kill-in-cut", "empty-disk-in-cut", "old-disk-in-cut"]
# These need the connectors of one suite, whose default they are.
AIMED_KINDS = {
    "moves": ["move", "kill-mover", "pause-mover", "cut-mover", "kill-catalog", "pause-catalog", "cut-catalog",
              "balance", "kill-crowded"],
    "feeds": ["kill-feeder", "pause-feeder", "cut-feeder", "terminate-feeder", "kill-fed-leader"],
}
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
        async with _meanwhile(cluster, plan.cases, kind, victims, Random(random.random())):
            await asyncio.sleep(0 if kind == "kill-crowded" else random.uniform(1, 2))
            fault = Fault(kind, victims, now(), float("inf"), float("inf"), os.getloadavg()[0])
            record.faults.append(fault)
            if kind == "redeploy":
                await _redeploy(cluster, plan.cases, record, random)
            elif kind.endswith("-in-cut"):
                await _restart_in_cut(cluster, fault, random)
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


def _meanwhile(cluster: Cluster, cases: list[Case], kind: str, victims: list[str],
               random: Random) -> AbstractAsyncContextManager[None]:
    if kind == "move" or kind.endswith(("-mover", "-catalog")):
        return shuttling(cluster, cases, victims if kind.endswith("-mover") else [], random)
    if kind in ("balance", "kill-crowded"):
        return balancing(cluster, cases, random.choice(victims or sorted(cluster.servers())))
    return nullcontext()


async def _victims(cluster: Cluster, plan: Plan, kind: str, random: Random) -> list[str]:
    servers = cluster.servers()
    chosen = random.choice(plan.targets or sorted(servers))
    if kind in ("redeploy", "hoard", "crowd", "grind", "move", "balance"):
        return []
    if kind.endswith("-catalog"):
        return [(await cluster.status())["catalog"]["leader"]]
    if kind.endswith(("-feeder", "-fed-leader")):
        leader, feeder = await _leader_and_feeder(cluster)
        return [feeder if kind.endswith("-feeder") else leader]
    if kind.endswith("-in-cut"):
        site = random.choice(sorted({entry["site"] for entry in servers.values()} - {servers[chosen]["site"]}))
        return [chosen, *(name for name in servers if servers[name]["site"] == site)]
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


async def _leader_and_feeder(cluster: Cluster) -> tuple[str, str]:
    """The feeder is the follower that sends clients 3 MB a second, which the background load alone never makes it."""
    for _ in range(60):
        before, began = await cluster.counts(["stream_sent_bytes"]), now()
        await asyncio.sleep(1)
        sent = await cluster.counts(["stream_sent_bytes"]) - before
        for fragment in await cluster.fragments(FED.name):
            for name in set(fragment["copies"]) - {fragment["server"]}:
                if sent[cluster.servers()[name]["pid"], "stream_sent_bytes"] > 3e6 * (now() - began):
                    return fragment["server"], name
    raise Stuck("no follower fed the heavy reader within a minute")


async def _suffer(cluster: Cluster, kind: str, victims: list[str], random: Random) -> None:
    hold_s = random.uniform(3, 5)
    if kind.startswith("pause"):
        cluster.signal(victims, SIGSTOP)
        try:
            await asyncio.sleep(hold_s)
        finally:
            cluster.signal(victims, SIGCONT)
    elif kind in ("move", "balance"):
        await asyncio.sleep(2 * hold_s)
    elif kind == "grind":
        await grind(cluster)
    elif kind == "hoard":
        await hoard(cluster)
    elif kind == "crowd":
        await crowd(cluster, hold_s, f"crowd-{random.getrandbits(32)}")
    elif kind == "split-all":
        await _hold_apart(cluster, hold_s, ["a", "b,c"], ["b", "c"])
    elif kind == "strand-three":
        # The leader still reaches clients and deciders, so it answers steps that its own log will never have.
        await _hold_apart(cluster, hold_s, [victims[0], ",".join(victims[1:])])
    elif kind.startswith(("cut", "mute", "deafen")):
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
                await cluster.place(case.name, sites, case.spread, like=case.name)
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


async def _restart_in_cut(cluster: Cluster, fault: Fault, random: Random) -> None:
    """The first victim restarts while the others, a whole site, are cut off. Every shard must serve before the heal."""
    name, *cut_off = fault.victims
    await _copy_disk(cluster, fault.kind, name, 1)
    rest = sorted(set(cluster.servers()) - set(cut_off))
    await cluster.must("fault", "partition", ",".join(cut_off), ",".join(rest), "--dir", str(cluster.data))
    await asyncio.sleep(random.uniform(3, 5))
    await _stop(cluster, fault.kind, [name], 0)
    starting = asyncio.create_task(cluster.up())
    endpoint = next(each for each in cluster.endpoints if each.name == name)
    while (await endpoint.send("GET /healthz")).status != 200 and not starting.done():
        await asyncio.sleep(0.05)
    back = now()
    # A crash needs a fourth server as its witness.
    if cluster.size > 3 or fault.kind.startswith("terminate"):
        while (status := await cluster.status()).get("unavailable") != 0:
            if now() > back + 20:
                cluster.findings.append(Finding("progress", f"20 s after a return in {fault.kind} of {fault.victims}: "
                                                            f"{status.get('catalog')} {status.get('shards')}"))
                break
            await asyncio.sleep(0.3)
        await asyncio.sleep(4)
        fault.rejoined = [back, now()]
    await cluster.must("fault", "heal", "--dir", str(cluster.data))
    await starting


async def _crash(cluster: Cluster, kind: str, victims: list[str], hold_s: float) -> None:
    await _copy_disk(cluster, kind, victims[0], hold_s)
    await _stop(cluster, kind, victims, hold_s / 3)
    await cluster.up()


async def _copy_disk(cluster: Cluster, kind: str, name: str, age_s: float) -> None:
    if not kind.startswith("old-disk"):
        return
    # A stopped process leaves its files as a crash would.
    cluster.signal([name], SIGSTOP)
    try:
        await asyncio.sleep(0.1)
        await asyncio.to_thread(shutil.copytree, cluster.servers()[name]["dataDir"], cluster.folder / "old-disk")
    finally:
        cluster.signal([name], SIGCONT)
    await asyncio.sleep(age_s)
    await cluster.await_health()


async def _stop(cluster: Cluster, kind: str, victims: list[str], down_s: float) -> None:
    """Only the first victim's disk is harmed."""
    data = cluster.servers()[victims[0]]["dataDir"]
    cluster.signal(victims, SIGTERM if kind.startswith("terminate") else SIGKILL)
    await cluster.await_exit(victims)
    await cluster.require_intact(but=victims)
    await asyncio.sleep(down_s)
    if "-disk" in kind:
        await asyncio.to_thread(shutil.rmtree, data)
        if kind.startswith("old-disk"):
            (cluster.folder / "old-disk").rename(data)
        else:
            os.mkdir(data)
