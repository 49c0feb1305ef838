"""Connectors that move while they are used: on command, or because the balancer finds them on a crowded server."""

import asyncio
import json
from collections import Counter
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from random import Random

from .cases import Case
from .cluster import Cluster, Stuck
from .record import Finding
from .wire import now

PATIENCE_S = 60


@asynccontextmanager
async def shuttling(cluster: Cluster, cases: list[Case], ends: list[str], random: Random) -> AsyncIterator[None]:
    """Moves connectors without rest. Every other move goes to one of `ends`, so they are sources and targets alike."""
    free = [case for case in cases if not case.sites and not case.spread]
    names = [case.name for case in random.sample(free, min(12, len(free)))]
    others = sorted(set(cluster.servers()) - set(cluster.shunned))
    answers: Counter[str] = Counter()
    stopping = False

    async def shuttle(name: str, outward: bool) -> None:
        while not stopping:
            outward = not outward
            target = random.choice(others if outward else ends or others)
            reply = await cluster.witness().call("move", {"connector": name, "to": target}, 2 * PATIENCE_S)
            answers[f"{reply.status} {'to' if target in ends else 'elsewhere'}"] += 1
            if reply.status not in (200, 409, 503):
                cluster.findings.append(Finding("move", f"{name} to {target} got {reply.status} {reply.fields}"))
            elif reply.status == 200 and not cluster.shunned:
                # An earlier fault's server may just be getting its lead back, so any copy of its shard will do.
                if any(target not in each["copies"] for each in await cluster.fragments(name)):
                    cluster.findings.append(Finding("move", f"{name} is not at {target} after {reply.fields}"))
            await asyncio.sleep(random.uniform(0, 0.3))

    tasks = [asyncio.create_task(shuttle(name, index % 2 == 0)) for index, name in enumerate(names)]
    try:
        yield
    finally:
        stopping = True
        await asyncio.gather(*tasks)
    print(f"    moves by status: {dict(sorted(answers.items()))}")
    await _await_running(cluster)
    for name in names:
        await _insist(cluster, name, release=True)


@asynccontextmanager
async def balancing(cluster: Cluster, cases: list[Case], crowded: str) -> AsyncIterator[None]:
    """Gathers the lanes on one server, loads their bulk ports, and enters once the balancer has begun to act."""
    lanes = [case.name for case in cases if "bulkIn" in case.treo]
    workload = cluster.write("bulk.yaml", json.dumps({
        "deploy": [{"name": name, "connector": f"main.{lanes[0]}.treo"} for name in lanes],
        "load": [{"put": "lane-*/bulkIn", "share": 1, "bytes": 500, "clients": 8}, {"take": "lane-*/bulkOut"}]}))
    for name in lanes:
        await _insist(cluster, name, to=crowded)
    with cluster.bench(workload, 12_000):
        began = now()
        for name in lanes:
            await _insist(cluster, name, release=True)
        while not any(lane for lane, _ in await _balanced_since(cluster, began)):
            if now() > began + PATIENCE_S:
                servers = (await cluster.witness().call("top", {})).fields.get("servers")
                cluster.findings.append(Finding("audit", f"the balancer took no lane from {crowded}: {servers}"))
                break
            await asyncio.sleep(0.1)
        yield
        decided = await _balanced_since(cluster, began)
        moves = Counter(f"{'part' if lane else 'lead'} {state}" for lane, state in decided)
        print(f"    the balancer's moves: {dict(moves)}")
    await _await_running(cluster)


async def _balanced_since(cluster: Cluster, instant: float) -> list[tuple[str | None, str]]:
    moves = (await cluster.witness().call("top", {})).fields.get("moves", [])
    return [(move.get("connector"), move["state"]) for move in moves if move["secondsAgo"] < now() - instant]


async def _insist(cluster: Cluster, name: str, **fields: object) -> None:
    """The balancer may be moving it just then, which is a reason to refuse."""
    deadline = now() + PATIENCE_S
    while (reply := await cluster.witness().call("move", {"connector": name, **fields}, PATIENCE_S)).status != 200:
        if now() > deadline:
            raise Stuck(f"move of {name} with {fields} still got {reply.status} {reply.fields}")
        await asyncio.sleep(0.5)


async def _await_running(cluster: Cluster) -> None:
    deadline = now() + PATIENCE_S
    while unsettled := {each["name"]: each["state"] for each in (await cluster.status()).get("connectors", [])
                        if each["state"] != "running"}:
        if now() > deadline:
            raise Stuck(f"moves had neither finished nor been called off {PATIENCE_S} s after the fault: {unsettled}")
        await asyncio.sleep(0.3)
