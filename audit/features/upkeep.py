"""An operator who deploys the plays, and then changes, moves and backs them up without regard for the faults."""

import asyncio
import json
import shutil
from collections import Counter
from dataclasses import dataclass, replace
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
    def __init__(self, scene: Scene, plays: list[Play], versions: dict[str, list[Json]]) -> None:
        """`versions` has each play's compiled connectors, once an operator has deployed them."""
        self.working = True
        self.backups: list[Backup] = []
        self.deeds: Counter[str] = Counter()
        self._scene, self._plays, self._versions = scene, plays, versions

    async def deploy(self) -> None:
        await asyncio.gather(*map(self._compile, self._plays))
        for play in self._plays:
            await self._scene.must("deploy", self._deployment(play), 120)

    async def work(self) -> None:
        await asyncio.gather(self._change(), self._back_up(), self._look_up(), self._reshape(), self._retry_letters())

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
            if play.never_empty and random.random() < 0.3:
                await self._do("deploy", self._deployment(replace(play, partitions=play.partitions + 2)))
            elif random.random() < 0.6:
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
        """All go to one folder, also those of later clusters, so that each builds on what is there."""
        cluster = self._scene.cluster
        folder = cluster.folder.parent / "backups"
        while await self._pause(8):
            began = now()
            addresses = ",".join(entry["address"] for entry in cluster.servers().values())
            ran = await cluster.run("backup", str(folder), "--keep", "2", "--cluster", addresses)
            self.deeds[f"backup {ran.code}"] += 1
            if ran.code == 0:
                self.backups.append(Backup(cluster.folder / f"backup-{len(self.backups) + 1}", began, now()))
                await asyncio.to_thread(shutil.copytree, folder, self.backups[-1].folder)

    async def _retry_letters(self) -> None:
        """They fail again, and must still come only once."""
        while await self._pause(2):
            for play in self._plays:
                request: Json = {"connector": play.name}
                if ids := [letter["id"] for letter in (await self._scene.ask("dead-list", request)).fields["letters"]]:
                    await self._do("dead-retry", request | {"ids": ids})

    async def _look_up(self) -> None:
        while await self._pause(0.3):
            await histories.look_up(self._scene, self._scene.random.choice(self._plays))
            self.deeds["look-up"] += 1

    async def _pause(self, mean_s: float) -> bool:
        end = now() + self._scene.random.uniform(0, 2 * mean_s)
        while self.working and now() < end:
            await asyncio.sleep(0.1)
        return self.working
