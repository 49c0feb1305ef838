"""Clients that go through one of the three libraries, in a program of puppets/.

A command is a line of fields with tabs between them: a number, `put`, `take` or `close`, the port, the client, and the
values or the count. Each outcome comes back as the number, its kind, the partition, the seq, the step, and the item or
the reason. The number and `end` follow the last.
"""

import asyncio
import json
import os
from itertools import count
from pathlib import Path
from typing import Any

from blackbox.cluster import ROOT, Stuck
from blackbox.wire import now

from .lines import PATIENCE_S, Scene
from .record import Op

_PUPPETS = Path(__file__).parent / "puppets"
_JAVA = Path(os.environ["JAVA_HOME"], "bin", "java") if "JAVA_HOME" in os.environ else "java"
COMMANDS: dict[str, list[object]] = {
    "python": [ROOT / "clients/python/target/venv/bin/python", _PUPPETS / "puppet.py"],
    "typescript": ["node", _PUPPETS / "puppet.mjs"],
    "java": [_JAVA, "-Xmx512m", "-cp", ROOT / "cli/target/lib/*", _PUPPETS / "Puppet.java"],
}


class Puppet:
    def __init__(self, language: str, process: asyncio.subprocess.Process) -> None:
        self._language = language
        self._process = process
        self._numbers = count()
        self._answers: dict[str, asyncio.Queue[list[str]]] = {}
        self._listening = asyncio.create_task(self._listen())

    @staticmethod
    async def start(scene: Scene, language: str) -> "Puppet":
        addresses = ",".join(entry["address"] for entry in scene.cluster.servers().values())
        with (scene.cluster.folder / f"{language}.log").open("w") as log:
            return Puppet(language, await asyncio.create_subprocess_exec(
                *map(str, COMMANDS[language]), stdin=asyncio.subprocess.PIPE, stdout=asyncio.subprocess.PIPE,
                stderr=log, limit=1 << 26, env=os.environ | {"TIDELOCK_CLUSTER": addresses}))

    async def stop(self) -> None:
        if self._process.returncode is None:
            self._process.kill()
        await self._process.wait()

    async def command(self, *fields: str) -> list[list[str]]:
        assert self._process.stdin
        number = str(next(self._numbers))
        answers = self._answers[number] = asyncio.Queue()
        self._process.stdin.write("\t".join((number, *fields)).encode() + b"\n")
        rows = []
        try:
            async with asyncio.timeout(PATIENCE_S):
                while (row := await answers.get()) not in (["end"], ["exit"]):
                    rows.append(row)
        except TimeoutError:
            raise Stuck(f"the {self._language} library never finished {fields[:3]}") from None
        if row == ["exit"]:
            raise Stuck(f"the {self._language} library failed; see {self._language}.log")
        del self._answers[number]
        return rows

    async def _listen(self) -> None:
        assert self._process.stdout
        while line := await self._process.stdout.readline():
            number, *row = line.decode().rstrip("\n").split("\t")
            self._answers[number].put_nowait(row)
        for answers in self._answers.values():
            answers.put_nowait(["exit"])


class Session:
    """A named writer or reader at all of a connector's partitions. It is closed and opened again now and then."""

    def __init__(self, scene: Scene, puppet: Puppet, connectors: list[str], port: str, client: str) -> None:
        self._scene, self._puppet, self._connectors, self._port, self._client = scene, puppet, connectors, port, client
        self._address = f"{connectors[0].partition('@')[0]}/{port}"
        self._seen = {(op.connector, op.seq): op for op in scene.ops
                      if op.connector in connectors and (op.port, op.client) == (port, client)}

    async def put(self, values: list[Any]) -> list[Op]:
        sent = now()
        rows = await self._command("put", *map(json.dumps, values))
        if len(rows) != len(values):
            raise Stuck(f"{self._client} got {len(rows)} outcomes for {len(values)} puts without a timeout")
        return [self._note("put", row, value, sent) for row, value in zip(rows, values)]

    async def take(self, count: int) -> list[Op]:
        rows = await self._command("take", str(count))
        return [self._note("take", row, json.loads(row[4]) if row[3] else None, 0) for row in rows]

    async def _command(self, verb: str, *rest: str) -> list[list[str]]:
        rows = await self._puppet.command(verb, self._address, self._client, *rest)
        if self._scene.random.random() < 0.02:
            await self._puppet.command("close", self._address, self._client)
        return rows

    def _note(self, verb: str, row: list[str], value: Any, sent: float) -> Op:
        _, partition, seq, step, text = row
        op = Op(verb, self._connectors[int(partition)], self._port, self._client, int(seq), value, sent, now(),
                step or None, "" if step else text)
        if step or verb == "put":
            # An item whose acknowledgement was not saved comes again.
            first = self._seen.setdefault((op.connector, op.seq), op)
            if first is op:
                self._scene.ops.append(op)
            elif (first.step, first.value) != (op.step, op.value):
                self._scene.report("outcomes", f"{first} came again as {op}")
        return op
