"""Scripted checks of who is served first."""

import asyncio
from collections.abc import Coroutine, Iterable
from typing import Any

from .cases import treo
from .probing import Probe
from .wire import Reply

THREE_SITES = {"p": "a", "q": "b", "r": "c", "hub": "b"}
ARRIVALS = [("r", "one"), ("p", "one"), ("q", "one"), ("r", "two"), ("q", "two"), ("p", "two")]


async def _stagger(p: Probe, calls: Iterable[Coroutine[Any, Any, Reply]]) -> list[asyncio.Task[Reply]]:
    """Starts each call well after the cluster lists the one before as waiting."""
    tasks = []
    for call in calls:
        tasks.append(asyncio.create_task(call))
        while not tasks[-1].done() and await p.waiting() < sum(not task.done() for task in tasks):
            await asyncio.sleep(0.05)
        await asyncio.sleep(0.5)
    return tasks


async def oldest_writer(p: Probe) -> None:
    await p.deploy(treo("p, q, r, hub", "merger(p, q, r, hub)"), THREE_SITES)
    puts = await _stagger(p, (p.put(1, index, port, client) for index, (port, client) in enumerate(ARRIVALS)))
    p.expect("order of writers", [(await p.take(seq, "hub")).fields.get("value") for seq in range(1, 7)], [*range(6)])
    await asyncio.gather(*puts)


async def oldest_reader(p: Probe) -> None:
    await p.deploy(treo("p, q, r, hub", "xrouter(hub, p, q, r)"), THREE_SITES)
    takes = await _stagger(p, (p.take(1, port, client) for port, client in ARRIVALS))
    for index in range(6):
        await p.put(index + 1, index, "hub")
    p.expect("order of readers", [(await take).fields.get("value") for take in takes], [*range(6)])


async def priority(p: Probe) -> None:
    await p.deploy(treo("p, r, hub", "prioritymerger(p, r, hub)"), {"p": "a", "r": "c", "hub": "b"})
    puts = await _stagger(p, [p.put(1, "low", "r"), p.put(1, "high", "p")])
    p.expect("order", [(await p.take(seq, "hub")).fields.get("value") for seq in (1, 2)], ["high", "low"])
    await asyncio.gather(*puts)


PROBES = [oldest_writer, oldest_reader, priority]
