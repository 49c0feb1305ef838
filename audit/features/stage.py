"""What a play is, and the writers and readers that it can call on."""

import asyncio
import zlib
from collections.abc import Awaitable, Callable, Coroutine, Iterable
from dataclasses import dataclass, field
from typing import Any
from uuid import uuid4

from blackbox.wire import now

from .libraries import Puppet, Session
from .lines import Line, Scene
from .record import Json, Op


@dataclass(frozen=True)
class Play:
    """A connector, its clients, and the rules for their record."""

    name: str
    ports: str
    body: str  # `CAPACITY` stands for a number that changes alter.
    groups: list[str]  # Each is nodes that a placement keeps together.
    cast: Callable[["Stage"], None]
    judge: Callable[[list[Op]], Iterable[str]]  # Of one partition's operations, after the last item has been taken.
    partitions: int = 0
    key: str = "key"  # Empty for the writer's name.
    history_s: int = 86_400  # 0 for none.
    max_bytes: int = 0
    never_empty: bool = False  # Once it has run, so that another number of partitions must be refused.
    # Of the same operations, and of how many items each buffer still holds.
    judge_rest: Callable[[list[Op], dict[str, int]], Iterable[str]] | None = None

    @property
    def connectors(self) -> list[str]:
        return [f"{self.name}@{index}" for index in range(self.partitions)] or [self.name]

    def connector_of(self, key: str) -> str:
        """By the hash in docs/routing.md."""
        return self.connectors[(zlib.crc32(key.encode()) * 0x9E3779B1 % 2**32 * len(self.connectors)) >> 32]


@dataclass
class Stage:
    scene: Scene
    play: Play
    puppets: dict[str, Puppet]  # By language.
    feeding: bool = True
    serving: bool = True
    feeders: list[Coroutine[Any, Any, None]] = field(default_factory=list)
    servers: list[Coroutine[Any, Any, None]] = field(default_factory=list)
    closing: list[Callable[[], Awaitable[object]]] = field(default_factory=list)  # Run once the feeders have ended.
    last_item: float = 0
    in_vain: dict[object, float] = field(default_factory=dict)  # When each reader last began a take that was refused.

    def item(self, keys: int = 20) -> Json:
        random = self.scene.random
        return {"id": uuid4().hex[:12], "key": f"k{int(keys * random.random() ** 2)}", "n": random.randrange(100),
                "pad": random.randbytes(random.randrange(40_000) if random.random() < self.scene.large else 4).hex()}

    def line(self, connector: str, port: str, client: str) -> Line:
        return Line(self.scene, connector, port, client)

    def writer(self, port: str, client: str, way: str = "http") -> Callable[[list[Any]], Awaitable[object]]:
        if way in self.puppets:
            return Session(self.scene, self.puppets[way], self.play.connectors, port, client).put
        lines = {connector: self.line(connector, port, client) for connector in self.play.connectors}

        async def put(values: list[Any]) -> None:
            shares: dict[str, list[Any]] = {}
            for value in values:
                key = client if not self.play.key else value if isinstance(value, str) else value[self.play.key]
                shares.setdefault(self.play.connector_of(key), []).append(value)
            await asyncio.gather(*(lines[connector].put(share) for connector, share in shares.items()))

        return put

    def write(self, port: str, client: str, make: Callable[[], Any], way: str = "http", most: int = 6,
              pause_s: float = 0.4) -> None:
        async def feed() -> None:
            put = self.writer(port, client, way)
            while self.feeding:
                await put([make() for _ in range(self.scene.random.randint(1, most))])
                await self.rest(pause_s)

        self.feeders.append(feed())

    def read(self, port: str, client: str, way: str = "http", most: int = 20, away_s: float = 0,
             handle: Callable[[list[Op]], Awaitable[object]] | None = None) -> None:
        async def serve(source: Line | Session) -> None:
            self.in_vain[source] = 0
            while self.serving:
                began = now()
                ops = await source.take(self.scene.random.randint(1, most))
                if taken := [op for op in ops if op.step]:
                    await (handle(taken) if handle else asyncio.sleep(0))
                    self.last_item = now()
                elif ops:
                    self.in_vain[source] = began
                await self.rest(2 * away_s if self.feeding and self.scene.random.random() < 0.05 else 0.05)

        if way in self.puppets:
            self.servers.append(serve(Session(self.scene, self.puppets[way], self.play.connectors, port, client)))
        else:
            self.servers += [serve(self.line(connector, port, client)) for connector in self.play.connectors]

    async def rest(self, mean_s: float) -> None:
        await asyncio.sleep(self.scene.random.uniform(0, 2 * mean_s))
