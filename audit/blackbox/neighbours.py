"""Connectors that do their worst within the documented limits, while the others are timed."""

import asyncio
from itertools import starmap

from .cases import treo
from .cluster import Cluster
from .wire import Reply

_LARGE = "x" * 900_000


async def hoard(cluster: Cluster) -> None:
    """A thousand buffers on each shard share large items, which an undeploy then drops."""
    async def at(site: str) -> None:
        buffers = " ".join(f"fifo<4>(in, out[{index}])" for index in range(1, 1001))
        await cluster.deploy(f"hoard-{site}", treo("in, out[1..1000]", buffers), {"*": site})
        await cluster.run("put", f"hoard-{site}/in", "--timeout", "2s", stdin=f'"{_LARGE}"\n' * 2)
        await cluster.must("undeploy", f"hoard-{site}", "--force")

    await asyncio.gather(*map(at, "abc"))


async def crowd(cluster: Cluster, hold_s: float, name: str) -> None:
    """Large puts wait through one server for a reader that never comes. They may be refused."""
    endpoint = cluster.endpoints[0]
    sizes = [len(_LARGE)] * 65 + [60_000] * 20 + [7500] * 20  # The small ones fill what room the large ones leave.

    async def put(index: int, size: int) -> Reply:
        await asyncio.sleep(index / 20)  # Or they would arrive out of order, and this process delay the timed clients.
        return await endpoint.call("put", {"port": f"{name}/in", "client": f"c{index}", "seq": 1,
                                           "value": "x" * size, "timeoutMs": int(3000 * hold_s)}, 4 * hold_s)

    await cluster.deploy(name, treo("in, out", "sync(in, out)"), {})
    await asyncio.gather(*starmap(put, enumerate(sizes)))
    await cluster.must("undeploy", name)
