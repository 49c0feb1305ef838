"""A scripted check of how waiting requests end when their leader is killed. Each has a `lossy` of its own."""

import asyncio
from signal import SIGKILL, SIGSTOP

from .cases import treo
from .probing import Probe
from .waiting import COMMIT_S, FAILOVER_S

LEASE_S = 10
LANES = ["away", "forwarded", "expired", "closedBefore", "closedAfter", "leased", "lapsed", "killed",
         "closedStaying", "killedStaying"]


async def _offer(p: Probe, lane: str, flows: bool) -> None:
    """Puts an item, and then asks as the lane's reader whether its take got that."""
    put = await p.put(1, lane, f"{lane}In", timeoutMs=2000)
    p.answers(f"the put at the take that is {lane} completes within 2 s", put, 200)
    take = await p.take(1, f"{lane}Out", timeoutMs=0)
    if flows:
        p.answers(f"the take that is {lane} got the item", take, 200, value=lane, step=put.fields.get("step"))
    else:
        p.answers(f"the take that is {lane} had ended", take, 409)


async def _await_waiting(p: Probe, count: int) -> None:
    while await p.waiting() < count:
        await asyncio.sleep(0.1)
    await asyncio.sleep(COMMIT_S)


async def ends_of_waiting(p: Probe) -> None:
    cluster = p.cluster
    await p.deploy(treo(", ".join(f"{lane}In, {lane}Out" for lane in LANES),
                        " ".join(f"lossy({lane}In, {lane}Out)" for lane in LANES)), {"*": "a"})
    nodes = (await p.server.call("describe", {"connector": p.name})).fields["nodes"]
    leaders = sorted({node["server"] for node in nodes})
    victim = next(each for each in cluster.endpoints if each.name == leaders[0])
    survivor = next(each for each in cluster.endpoints if each.name not in leaders)

    def ask(lane: str, at_victim: bool, timeout_ms: int = 120_000) -> asyncio.Task[object]:
        request = {"port": f"{p.name}/{lane}Out", "client": "r", "seq": 1, "timeoutMs": timeout_ms,
                   "stay": lane.endswith("Staying")}
        return asyncio.create_task((victim if at_victim else survivor).call("take", request, 130))

    commands = {lane: await cluster.start("take", f"{p.name}/{lane}Out", "--client", "r", "--seq", "1", "--cluster",
                                          cluster.servers()[survivor.name]["address"],
                                          *(["--stay"] if lane.endswith("Staying") else []))
                for lane in ("leased", "lapsed", "killed", "killedStaying")}
    try:
        await _await_waiting(p, len(commands))
        calls = {"away": ask("away", True), "forwarded": ask("forwarded", False), "expired": ask("expired", True, 4000),
                 "closedBefore": ask("closedBefore", True), "closedAfter": ask("closedAfter", False),
                 "closedStaying": ask("closedStaying", False)}
        await _await_waiting(p, len(LANES))
        calls["closedBefore"].cancel()
        calls["closedStaying"].cancel()
        commands["killed"].kill()
        commands["killedStaying"].kill()
        await asyncio.sleep(COMMIT_S)
        for lane in ("leased", "lapsed"):
            commands[lane].send_signal(SIGSTOP)
        cluster.signal([victim.name], SIGKILL)
        p.avoid(victim)
        await asyncio.sleep(0.05)
        calls["closedAfter"].cancel()

        await asyncio.sleep(FAILOVER_S + COMMIT_S)
        await asyncio.gather(*(_offer(p, lane, flows=False) for lane in ("closedBefore", "closedAfter", "killed")),
                             _offer(p, "killedStaying", flows=True))
        await asyncio.sleep(LEASE_S - FAILOVER_S - 3 * COMMIT_S)
        await asyncio.gather(_offer(p, "leased", flows=True), _offer(p, "expired", flows=False))
        # A client that has stopped is noticed within 20 s, and only then does its lease begin to run.
        await asyncio.sleep(20 + FAILOVER_S + 3 * COMMIT_S)
        await asyncio.gather(_offer(p, "lapsed", flows=False), _offer(p, "away", flows=True),
                             _offer(p, "forwarded", flows=True), _offer(p, "closedStaying", flows=True))
    finally:
        for command in commands.values():
            if command.returncode is None:
                command.kill()
            await command.wait()
        await cluster.up()
    await cluster.await_health()
