"""Connectors that do their worst within the documented limits, while the others are timed."""

import asyncio
import json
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


async def grind(cluster: Cluster) -> None:
    """On the shard of each timed buffer, every item passes ten filters that take nearly all the iterations allowed."""
    rule = "value.all(a, value.exists_one(b, b == a))"
    chain = " ".join(f'filter<"{rule} && size(value) > {index}">(x[{index}], x[{index + 1}])' for index in range(10))
    text = ("import reo.sync;\nimport reo.filter;\nimport reo.fifo;\n"
            f"main(in, out) {{ sync(in, x[0]) {chain} fifo<1000>(x[10], out) }}\n")

    async def at(site: str) -> None:
        await cluster.deploy(f"grind-{site}", text, {})
        for fragment in (await cluster.fragments(f"timed-{site}"))[:1]:
            await cluster.must("move", f"grind-{site}", "--to", fragment["server"])
        await cluster.must("put", f"grind-{site}/in", stdin=f"{json.dumps(list(range(95)))}\n" * 1000)
        await cluster.must("undeploy", f"grind-{site}", "--force")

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
