"""One run of the clients: a calm start, faults under background load, a calm end, and draining."""

import asyncio
from random import Random

from .clients import Client
from .cluster import ROOT, Cluster, Stuck
from .faults import Plan, inject_faults
from .record import Finding, Record
from .streaming import StreamingClient
from .wire import now

CALM_S = 10
DRAIN_S = 60


async def drive(cluster: Cluster, record: Record, plan: Plan, seed: int) -> None:
    await asyncio.gather(*(cluster.deploy(case.name, case.treo, case.sites, case.spread) for case in plan.cases))
    clients = [(case, (StreamingClient if role.streams else Client)(cluster, record, case.name, role, f"c{i}", seed))
               for case in plan.cases for role in case.roles for i in range(role.clients)]
    tasks = {client: asyncio.create_task(client.run()) for _, client in clients}
    try:
        with cluster.bench(str(ROOT / "examples" / "demo.yaml"), 2000, seed):
            await asyncio.sleep(CALM_S)
            try:
                await inject_faults(cluster, record, plan, Random(seed))
            except Stuck as stuck:
                # The clients go on to the end, since a record that is cut short looks full of lost items.
                cluster.findings.append(Finding("progress", str(stuck)))
                await cluster.must("fault", "heal", "--dir", str(cluster.data))
                await cluster.up()
                for fault in record.faults:
                    fault.lifted, fault.recovered = min(fault.lifted, now()), min(fault.recovered, now())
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
