"""One run of the clients: a calm start, faults under background load, a calm end, and draining."""

import asyncio
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from random import Random

from .clients import Client
from .cluster import ROOT, Cluster, Stuck
from .faults import Plan, inject_faults, upgrade
from .record import Finding, Record
from .streaming import StreamingClient
from .wire import now

CALM_S = 10
DRAIN_S = 60


async def drive(cluster: Cluster, record: Record, plan: Plan, seed: int, launcher: str,
                findings: list[Finding]) -> None:
    await asyncio.gather(*(cluster.deploy(case.name, case.treo, case.sites, case.spread) for case in plan.cases))
    clients = [(case, (StreamingClient if role.streams else Client)(cluster, record, case.name, role, f"c{i}", seed))
               for case in plan.cases for role in case.roles for i in range(role.clients)]
    tasks = {client: asyncio.create_task(client.run()) for _, client in clients}
    try:
        with _background_load(cluster, seed):
            await asyncio.sleep(CALM_S)
            if cluster.launcher != launcher:
                await upgrade(cluster, record, launcher, Random(seed))
            try:
                await inject_faults(cluster, record, plan, Random(seed))
            except Stuck as stuck:
                # The clients go on to the end, since a record that is cut short looks full of lost items.
                findings.append(Finding("progress", str(stuck)))
                fault = record.faults[-1]
                await cluster.up()
                fault.lifted = fault.recovered = now()
                cluster.shunned = []
            await asyncio.sleep(CALM_S)
        readers = [client for case, client in clients if client.role.method == "take" and case.runs_dry]
        await _stop({client: task for client, task in tasks.items() if client not in readers})
        if readers:
            await _await_dry(readers)
        await _stop(tasks)
        await cluster.require_intact()
    finally:
        for task in tasks.values():
            task.cancel()


async def _stop(tasks: dict[Client, asyncio.Task[None]]) -> None:
    for client in tasks:
        client.stopping = True
    finished, _ = await asyncio.wait(tasks.values(), timeout=DRAIN_S)
    for task in finished:
        task.result()


async def _await_dry(readers: list[Client]) -> None:
    """Until every reader has waited a second in vain, well after the last item that anyone got."""
    start = now()
    while min(each.last_refused_sent for each in readers) < max(start, *(each.last_completed for each in readers)) + 1:
        if now() > start + DRAIN_S:
            raise Stuck(f"readers had not run dry {DRAIN_S} s after the last put")
        await asyncio.sleep(0.2)


@contextmanager
def _background_load(cluster: Cluster, seed: int) -> Iterator[None]:
    """`bench` only adds load. What it reports is not evidence."""
    addresses = ",".join(entry["address"] for entry in cluster.servers().values())
    command = [cluster.launcher, "bench", str(ROOT / "examples" / "demo.yaml"), "--rate", "2000", "--warmup", "1s",
               "--duration", "2h", "--seed", str(seed), "--cluster", addresses]
    with (cluster.folder / "bench.log").open("w") as log, subprocess.Popen(command, stdout=log, stderr=log) as bench:
        try:
            yield
            if bench.poll() is not None:
                raise Stuck(f"bench ended early with {bench.returncode}; see {log.name}")
        finally:
            bench.kill()
