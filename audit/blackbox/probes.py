"""Runs the scripted probes on a healthy cluster, each with a connector of its own."""

import asyncio
from collections.abc import Awaitable, Callable

from . import probes_cli, probes_http, probes_order, probes_waiting
from .cluster import Cluster, Stuck
from .probing import Probe
from .record import Finding


async def run_probes(cluster: Cluster) -> list[Finding]:
    async def run(script: Callable[[Probe], Awaitable[None]]) -> Probe:
        probe = Probe(cluster, script.__name__)
        try:
            await asyncio.wait_for(script(probe), 300)
        except (Stuck, LookupError, asyncio.TimeoutError) as error:
            probe.expect("the probe runs to its end", repr(error), None)
        return probe

    probes = await asyncio.gather(*map(run, probes_http.PROBES + probes_cli.PROBES + probes_order.PROBES))
    for script in probes_http.many_kept, probes_waiting.ends_of_waiting:  # Alone, since they would upset the others.
        probes.append(await run(script))
    print(f"  {len(probes)} probes, {sum(probe.expectations for probe in probes)} expectations", flush=True)
    return [finding for probe in probes for finding in probe.findings]
