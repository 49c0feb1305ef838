"""Scripted checks of who is served first."""

import asyncio
from collections.abc import Coroutine, Iterable
from itertools import count, islice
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


async def oldest_writer_of_a_tree(p: Probe) -> None:
    """The oldest lie in different subtrees, two cuts from the reader. Takes come singly, then at once."""
    ports = ["d", "g", "e", "h", "f", "i", "j"]
    await p.cluster.deploy(p.name, treo(f"{', '.join(ports)}, out", (
        "merger(d, e, f, hub1) merger(g, h, hub2) merger(i, j, hub3) merger(hub2, hub3, hub4) "
        "merger(hub1, hub4, hub0) sync(hub0, out)")), {}, "hub*")
    seqs = count(1)
    for seq, batches in enumerate([[1] * len(ports), [len(ports)]], 1):
        puts = await _stagger(p, (p.put(seq, port, port) for port in ports))
        oldest = iter(ports)
        for size in batches:
            takes = await asyncio.gather(*(p.take(next(seqs)) for _ in range(size)))
            p.expect(f"the {size} oldest", [take.fields.get("value") for take in takes], [*islice(oldest, size)])
        await asyncio.gather(*puts)


async def priority(p: Probe) -> None:
    await p.deploy(treo("p, r, hub", "prioritymerger(p, r, hub)"), {"p": "a", "r": "c", "hub": "b"})
    puts = await _stagger(p, [p.put(1, "low", "r"), p.put(1, "high", "p")])
    p.expect("order", [(await p.take(seq, "hub")).fields.get("value") for seq in (1, 2)], ["high", "low"])
    await asyncio.gather(*puts)


PROBES = [oldest_writer, oldest_writer_of_a_tree, oldest_reader, priority]
