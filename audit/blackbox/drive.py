"""One run of the clients: a calm start, faults under background load, a calm end, and draining."""

import asyncio
from random import Random

from .cases import Case
from .clients import Client
from .cluster import ROOT, Cluster, Stuck
from .faults import Plan, inject_faults
from .record import Finding, Record
from .streaming import StreamingClient
from .tap import install_taps
from .wire import now

CALM_S = 10
DRAIN_S = 60


async def drive(cluster: Cluster, record: Record, plan: Plan, seed: int) -> None:
    await asyncio.gather(*(_deploy_alike(cluster, [case for case in plan.cases if case.treo == text])
                           for text in dict.fromkeys(case.treo for case in plan.cases)))
    if any(role.streams for case in plan.cases for role in case.roles):
        install_taps()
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
        # First, or these would each sit out a long timeout.
        await _stop({client: tasks[client] for case, client in clients
                     if not case.runs_dry and client.role.timeout_ms > case.roles[0].timeout_ms})
        readers = {client: case for case, client in clients if client.role.method == "take" and case.runs_dry}
        await _stop({client: task for client, task in tasks.items() if client not in readers})
        await asyncio.gather(*(_await_dry(case, [client for client in readers if readers[client] is case])
                               for case in plan.cases if case.runs_dry))
        await _stop(tasks)
        await cluster.require_intact()
    finally:
        for task in tasks.values():
            task.cancel()


async def _deploy_alike(cluster: Cluster, cases: list[Case]) -> None:
    """Each command starts a JVM, so the text is compiled only once."""
    first, *others = cases
    await cluster.deploy(first.name, first.treo, first.sites, first.spread)
    for case in others:
        await cluster.place(case.name, case.sites, case.spread, like=first.name)


async def _stop(tasks: dict[Client, asyncio.Task[None]]) -> None:
    for client in tasks:
        client.stopping = True
    finished = (await asyncio.wait(tasks.values(), timeout=DRAIN_S))[0] if tasks else set()
    for task in finished:
        task.result()


async def _await_dry(case: Case, readers: list[Client]) -> None:
    """Until every reader has waited a second in vain, well after the last item that any of them got."""
    start = now()
    while readers and (min(each.last_refused_sent for each in readers)
                       < max(start, *(each.last_completed for each in readers)) + 1):
        if now() > start + DRAIN_S:
            raise Stuck(f"the readers of {case.name} had not run dry {DRAIN_S} s after the last put")
        await asyncio.sleep(0.2)
