"""A local cluster, run through bin/tidelock and seen through cluster.json."""

import asyncio
import json
import os
import signal
import subprocess
from collections import Counter
from collections.abc import Collection, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from .record import Finding
from .wire import Endpoint, now

ROOT = Path(__file__).resolve().parents[2]
TIDELOCK = str(ROOT / "bin" / "tidelock")


class Stuck(Exception):
    """The cluster did not do something that the rest of the run depends on."""


@dataclass
class Ran:
    code: int
    out: str
    err: str

    @property
    def fields(self) -> dict[str, Any]:
        try:
            return dict(json.loads(self.out.strip().splitlines()[-1]))
        except (ValueError, TypeError, IndexError):
            return {}


def _rules(sites: dict[str, str], spread: str) -> list[dict[str, Any]]:
    rules: list[dict[str, Any]] = [{"nodes": nodes, "site": site} for nodes, site in sites.items()]
    return [*rules, {"nodes": spread, "spread": True}] if spread else rules


class Cluster:
    def __init__(self, folder: Path, port: int, size: int, launcher: str, copies: int = 3) -> None:
        self.folder = folder
        self.port = port
        self.size = size
        self.launcher = launcher
        self.copies = copies
        self.data = folder / "cluster"
        self.endpoints: list[Endpoint] = []
        self.shunned: list[str] = []  # Servers that are, or are about to be, on the failing side.
        self.findings: list[Finding] = []  # What went wrong that no record of requests shows.
        self.environment = {**os.environ, "TIDELOCK_CLUSTER": f"127.0.0.1:{port}"}
        self._command_slots = asyncio.Semaphore(6)

    async def start(self, *arguments: str) -> asyncio.subprocess.Process:
        pipe = asyncio.subprocess.PIPE
        return await asyncio.create_subprocess_exec(
            self.launcher, *arguments, stdin=pipe, stdout=pipe, stderr=pipe, env=self.environment, cwd=self.folder
        )

    async def run(self, *arguments: str, stdin: str = "") -> Ran:
        async with self._command_slots:
            process = await self.start(*arguments)
            try:
                out, err = await asyncio.wait_for(process.communicate(stdin.encode()), 600)
            finally:
                if process.returncode is None:
                    process.kill()
            return Ran(await process.wait(), out.decode(), err.decode())

    async def must(self, *arguments: str, stdin: str = "") -> None:
        ran = await self.run(*arguments, stdin=stdin)
        if ran.code != 0:
            raise Stuck(f"tidelock {' '.join(arguments)} exited with {ran.code}: {ran.err}")

    @contextmanager
    def bench(self, workload: str, rate: int, seed: int = 1) -> Iterator[None]:
        """`bench` only adds load. What it reports is not evidence."""
        addresses = ",".join(entry["address"] for entry in self.servers().values())
        command = [self.launcher, "bench", workload, "--rate", str(rate), "--warmup", "1s", "--duration", "2h",
                   "--seed", str(seed), "--cluster", addresses]
        with (self.folder / f"{Path(workload).stem}.log").open("a") as log:
            with subprocess.Popen(command, stdout=log, stderr=log) as bench:
                try:
                    yield
                    if bench.poll() is not None:
                        raise Stuck(f"bench ended early with {bench.returncode}; see {log.name}")
                finally:
                    bench.kill()

    async def up(self) -> None:
        founding = ["--copies", str(self.copies)] if self.copies != 3 and not self.endpoints else []
        await self.must("up", "--servers", str(self.size), "--sites", "a,b,c", "--faults", *founding,
                        "--rtt", "a-b=4ms,a-c=10ms,b-c=12ms", "--dir", str(self.data), "--port", str(self.port))
        self.endpoints = self.endpoints or [Endpoint(name, entry["http"]) for name, entry in self.servers().items()]

    async def down(self) -> None:
        for endpoint in self.endpoints:
            endpoint.close()
        await self.run("down", "--dir", str(self.data))

    def servers(self) -> dict[str, dict[str, Any]]:
        return {entry["id"]: entry for entry in json.loads((self.data / "cluster.json").read_text())["servers"]}

    def signal(self, names: list[str], number: signal.Signals) -> None:
        servers = self.servers()
        for name in names:
            try:
                os.kill(servers[name]["pid"], number)
            except ProcessLookupError:
                raise Stuck(f"{name} had stopped by itself") from None

    async def _running(self) -> set[str]:
        names = {str(entry["pid"]): name for name, entry in self.servers().items()}
        ps = await asyncio.create_subprocess_exec("ps", "-o", "pid=,stat=", "-p", ",".join(names),
                                                  stdout=asyncio.subprocess.PIPE)
        rows = map(str.split, (await ps.communicate())[0].decode().splitlines())
        return {names[pid] for pid, state in rows if not state.startswith("Z")}

    async def await_exit(self, names: list[str]) -> None:
        deadline = now() + 60
        while await self._running() & set(names):
            if now() > deadline:
                raise Stuck(f"{names} still ran 60 s after being told to stop")
            await asyncio.sleep(0.2)

    async def require_intact(self, but: Collection[str] = ()) -> None:
        """No server has died unasked, which the next `up` would hide, or met an unexpected exception."""
        if dead := set(self.servers()) - await self._running() - set(but):
            raise Stuck(f"{sorted(dead)} stopped by themselves")
        for name, entry in self.servers().items():
            if b"This is a bug" in Path(entry["log"]).read_bytes():
                raise Stuck(f"{name} has met an unexpected exception; see {entry['log']}")

    def write(self, name: str, text: str) -> str:
        path = self.folder / "connectors" / name
        path.parent.mkdir(exist_ok=True)
        path.write_text(text)
        return str(path)

    async def deploy(self, name: str, treo: str, sites: dict[str, str], spread: str = "") -> None:
        """The main component of `treo` is called `main`."""
        arguments = ["deploy", self.write(f"main.{name}.treo", treo), "--name", name, "--yes"]
        if rules := _rules(sites, spread):
            arguments += ["--placement", self.write(f"{name}.yaml", json.dumps(rules))]
        await self.must(*arguments)

    async def place(self, name: str, sites: dict[str, str], spread: str, like: str) -> None:
        """Deploys what `like` runs. Over HTTP, so that a change takes nearly all of the call's time."""
        connector = (await self.endpoints[0].call("describe", {"connector": like})).fields.get("connector")
        request = {"name": name, "connector": connector, "placement": _rules(sites, spread), "confirm": True}
        reply = await self.endpoints[0].call("deploy", request, 120)
        if reply.status != 200:
            raise Stuck(f"a new placement of {name} got {reply.status} {reply.fields}")

    def witness(self) -> Endpoint:
        """A server on the surviving side, if there is one."""
        return min(self.endpoints, key=lambda each: each.name in self.shunned)

    async def status(self) -> dict[str, Any]:
        return (await self.witness().call("status", {})).fields

    async def fragments(self, name: str) -> list[dict[str, Any]]:
        reply = await self.witness().call("status", {"connector": name})
        return [each for connector in reply.fields.get("connectors", []) for each in connector["fragments"]]

    async def counts(self, names: list[str]) -> Counter[tuple[int, str]]:
        """Counters from `/metrics`, by process id, since they start again with each process."""
        counts: Counter[tuple[int, str]] = Counter()
        servers = self.servers()
        for endpoint in self.endpoints:
            lines = (await endpoint.send("GET /metrics")).body.decode().splitlines()
            numbers = {name: number for name, _, number in (line.rpartition(" ") for line in lines)}
            for name in names:
                counts[servers[endpoint.name]["pid"], name] = int(float(numbers.get(f"tidelock_{name}_total", 0)))
        return counts

    async def await_health(self, patience_s: float = 120) -> None:
        deadline = now() + patience_s
        while True:
            status = await self.status()
            if status.get("underReplicated") == 0 and status.get("unavailable") == 0:
                return
            if now() > deadline:
                raise Stuck(f"not healthy {patience_s} s after the last fault: {status.get('shards', status)}")
            await asyncio.sleep(0.3)
