"""An operator who deploys the plays, and then changes, moves and backs them up without regard for the faults."""

import asyncio
import json
from collections import Counter
from dataclasses import dataclass
from pathlib import Path

from blackbox.cases import treo
from blackbox.wire import now

from . import histories
from .lines import Scene
from .record import Json
from .stage import Play


@dataclass(frozen=True)
class Backup:
    folder: Path
    began: float
    ended: float


class Operator:
    def __init__(self, scene: Scene, plays: list[Play]) -> None:
        self.working = True
        self.backups: list[Backup] = []
        self.deeds: Counter[str] = Counter()
        self._scene, self._plays = scene, plays
        self._versions: dict[str, list[Json]] = {}

    async def deploy(self) -> None:
        await asyncio.gather(*map(self._compile, self._plays))
        for play in self._plays:
            await self._scene.must("deploy", self._deployment(play), 120)

    async def work(self) -> None:
        await asyncio.gather(self._change(), self._back_up(), self._look_up(), self._reshape())

    async def _compile(self, play: Play) -> None:
        """The second version has larger buffers, and one more."""
        larger = play.body.replace("CAPACITY", "60000") + " fifo1(idleIn, idleOut)"
        texts = treo(play.ports, play.body.replace("CAPACITY", "50000")), treo(play.ports + ", idleIn, idleOut", larger)
        for index, text in enumerate(texts):
            name = f"draft-{play.name}-{index}"
            await self._scene.cluster.deploy(name, text, {})
            described = await self._scene.must("describe", {"connector": name})
            self._versions.setdefault(play.name, []).append(described["connector"])
            await self._scene.must("undeploy", {"name": name, "forget": True}, 60)

    def _deployment(self, play: Play) -> Json:
        random = self._scene.random
        sites = [random.choice("abc") for _ in play.groups] if random.random() < 0.7 else []
        settings: Json = {"maxBytes": play.max_bytes} if play.max_bytes else {}
        if play.history_s:
            settings["history"] = {"keepMs": 1000 * play.history_s, "key": histories.KEY}
        request = {"name": play.name, "connector": random.choice(self._versions[play.name]), "confirm": True,
                   "settings": settings, "placement": [{"nodes": node, "site": site} for group, site
                                                       in zip(play.groups, sites) for node in group.split()]}
        if play.partitions:
            request["partitions"] = {"count": play.partitions, "independent": True} | (
                {"key": play.key} if play.key else {})
        return request

    async def _do(self, method: str, request: Json) -> None:
        reply = await self._scene.ask(method, request, 30)
        self.deeds[f"{method} {reply.status}"] += 1
        with (self._scene.cluster.folder / "operator.log").open("a") as log:
            shown = {name: value for name, value in request.items() if name != "connector" or method != "deploy"}
            print(f"{now():.3f}", method, json.dumps(shown), reply.status, reply.body[:600], file=log)

    async def _change(self) -> None:
        random = self._scene.random
        while await self._pause(1):
            play = random.choice(self._plays)
            if random.random() < 0.6:
                await self._do("deploy", self._deployment(play))
            else:
                to = random.choice(sorted(self._scene.cluster.servers()))
                await self._do("move", {"connector": random.choice([play.name, *play.connectors]), "to": to})

    async def _reshape(self) -> None:
        servers = sorted(self._scene.cluster.servers())
        while len(servers) > 5 and await self._pause(15):
            if self._scene.random.random() < 0.5:
                await self._do("copies", {"copies": self._scene.random.choice([3, 5])})
            else:
                request: Json = {"server": self._scene.random.choice(servers)}
                await self._do("drain", request)
                await self._pause(10)
                await self._do("drain", request | {"undo": True})

    async def _back_up(self) -> None:
        cluster = self._scene.cluster
        while await self._pause(15):
            began, folder = now(), cluster.folder / f"backup-{now():.0f}"
            addresses = ",".join(entry["address"] for entry in cluster.servers().values())
            ran = await cluster.run("backup", str(folder), "--cluster", addresses)
            self.deeds[f"backup {ran.code}"] += 1
            if ran.code == 0:
                self.backups.append(Backup(folder, began, now()))

    async def _look_up(self) -> None:
        while await self._pause(0.3):
            await histories.look_up(self._scene, self._scene.random.choice(self._plays))
            self.deeds["look-up"] += 1

    async def _pause(self, mean_s: float) -> bool:
        end = now() + self._scene.random.uniform(0, 2 * mean_s)
        while self.working and now() < end:
            await asyncio.sleep(0.1)
        return self.working
