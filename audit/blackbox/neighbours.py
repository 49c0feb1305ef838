"""Connectors that do their worst within the documented limits, while the others are timed."""

import asyncio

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

    async def put(index: int) -> Reply:
        await asyncio.sleep(index / 50)  # Or this process would be what delays the timed clients.
        return await endpoint.call("put", {"port": f"{name}/in", "client": f"c{index}", "seq": 1,
                                           "value": _LARGE, "timeoutMs": int(1000 * hold_s)}, hold_s + 5)

    await cluster.deploy(name, treo("in, out", "sync(in, out)"), {})
    await asyncio.gather(*map(put, range(100)))
    await cluster.must("undeploy", name)
