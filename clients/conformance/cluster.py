"""Real servers on loopback, which tests may kill and pause."""

import atexit
import itertools
import json
import os
import random
import shutil
import signal
import socket
import ssl
import subprocess
import tempfile
import time
import urllib.request
from collections import defaultdict
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

from driver import CLIENTS, PATIENCE_SECONDS, Driver, Json

LAUNCHER = str(CLIENTS.parent / "bin/tidelock")
_HERE = CLIENTS / "conformance"


def wait_until(what: str, condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + PATIENCE_SECONDS
    while not condition():
        assert time.monotonic() < deadline, f"gave up waiting until {what}"
        time.sleep(0.01)


def _free_ports(count: int) -> int:
    """The first of a row of free ports, found and reserved as the server's `FreeAddresses` does.

    They lie just above PORT if that is set.
    """
    lowest, span = (int(os.environ["PORT"]), 1_000) if "PORT" in os.environ else (10_000, 10_000)
    while True:
        first = random.randrange(lowest, lowest + span)
        try:
            with ExitStack() as reserved:
                for port in range(first, first + count):
                    reserved.enter_context(socket.socket(type=socket.SOCK_DGRAM)).bind(("127.0.0.1", port))
                    socket.create_server(("127.0.0.1", port)).close()
                atexit.register(reserved.pop_all().close)
            return first
        except OSError:
            continue


class Cluster:
    def __init__(self, size: int, tls: bool, advertised_host: str = "127.0.0.1") -> None:
        """At any other advertised host the servers reach each other, but no client reaches them."""
        self._host = advertised_host
        self.folder = Path(tempfile.mkdtemp(prefix="tidelock-conformance-"))
        first = _free_ports(3 * size)
        self.ports = {"abc"[i]: first + 3 * i for i in range(size)}
        self.environment = {
            **os.environ,
            "TIDELOCK_CLUSTER": ",".join(map(self.address, self.ports)),
            "TIDELOCK_CA": str(self.folder / "tidelock-credentials/ca.pem") if tls else "",
            "TIDELOCK_TOKEN": "",
            "TIDELOCK_NO_BUILD": "1",
            "TIDELOCK_SERVERS_PER_MACHINE": "8",
        }
        self._servers: dict[str, subprocess.Popen[bytes]] = {}
        self._lanes: defaultdict[str, Iterator[int]] = defaultdict(lambda: itertools.count(1))

    def __enter__(self) -> "Cluster":
        with ExitStack() as undo:
            undo.push(self)
            if self.environment["TIDELOCK_CA"]:
                hosts = ",".join({"127.0.0.1", self._host})
                self.run("credentials", "init", *(f"{server}={hosts}" for server in self.ports))
                self.environment["TIDELOCK_TOKEN"] = self.token("--client=*", "--put=*", "--take=*", "--admin=*")
            for server in self.ports:
                self._start(server)
            wait_until("the cluster serves", self._healthy_status)
            undo.pop_all()
        return self

    def __exit__(self, *_: object) -> None:
        for process in self._servers.values():
            process.kill()
            process.wait()
        logs = _HERE / "target/logs"
        logs.mkdir(parents=True, exist_ok=True)
        for log in self.folder.glob("*.log"):
            shutil.copy(log, logs / f"{log.stem}-of-{len(self.ports)}-at-{self._host}.log")
        failed = [log.stem for log in self.folder.glob("*.log") if b"This is a bug" in log.read_bytes()]
        shutil.rmtree(self.folder)
        if failed:
            raise AssertionError(f"{failed} met unexpected exceptions; the logs are in {logs}")

    def address(self, server: str) -> str:
        return f"127.0.0.1:{self.ports[server]}"

    def run(self, *arguments: str) -> str:
        command = [LAUNCHER, *arguments]
        ended = subprocess.run(command, cwd=self.folder, env=self.environment, capture_output=True, text=True)
        if ended.returncode != 0:
            raise ChildProcessError(f"tidelock {' '.join(arguments)}: {ended.stderr}")
        return ended.stdout

    def token(self, *rights: str) -> str:
        return self.run("credentials", "token", *rights).strip()

    def metric(self, server: str, name: str) -> float:
        """One without labels, named without its prefix. The cluster must have TLS."""
        lines = self._request(server, "metrics").splitlines()
        return sum(float(line.split()[1]) for line in lines if line.startswith(f"tidelock_{name} "))

    def call(self, method: str, **fields: object) -> Any:
        """One of HTTP's calls. The cluster must have TLS."""
        return json.loads(self._request("a", f"v1/{method}", json.dumps(fields).encode()))

    def deploy_lanes(self, count: int, file: str = "lanes", *more: str) -> None:
        placement = f"--placement={_HERE / 'lanes.yaml'}"
        self.run("deploy", str(_HERE / f"{file}.treo"), f"--param=n={count}", placement, *more)

    def deploy_divided(self, count: int, partitions: int) -> None:
        """The lanes again, as `divided`, in partitions by the field `key`."""
        lanes = str(_HERE / "lanes.treo")
        self.run("deploy", lanes, f"--param=n={count}", "--name=divided", f"--partitions={partitions}", "--key=key")

    def new_queue(self, connector: str = "lanes") -> tuple[str, str]:
        lane = next(self._lanes[connector])
        return f"{connector}/in[{lane}]", f"{connector}/out[{lane}]"

    def new_meeting(self, connector: str = "lanes") -> tuple[str, str]:
        lane = next(self._lanes[connector])
        return f"{connector}/give[{lane}]", f"{connector}/get[{lane}]"

    def connect(self, driver: Driver, **changes: object) -> Driver:
        settings: Json = {
            "cluster": self.environment["TIDELOCK_CLUSTER"],
            "authority": self.environment["TIDELOCK_CA"],
            "token": self.environment["TIDELOCK_TOKEN"],
            "connectTimeoutMs": PATIENCE_SECONDS * 1000 // 2,
        }
        driver.call("connect", **{**settings, **changes})
        return driver

    def leader(self) -> str:
        """The server that runs the lanes, once every copy has caught up."""
        status: Json = {}
        wait_until("every copy has caught up", lambda: status.update(self._healthy_status()) or status)
        (lanes,) = [connector for connector in status["connectors"] if connector["name"] == "lanes"]
        (leader,) = {fragment["server"] for fragment in lanes["fragments"]}
        return str(leader)

    @contextmanager
    def killed(self, server: str) -> Iterator[None]:
        self._servers[server].kill()
        self._servers[server].wait()
        try:
            yield
        finally:
            self._start(server)

    @contextmanager
    def paused(self, *servers: str) -> Iterator[None]:
        for server in servers:
            self._servers[server].send_signal(signal.SIGSTOP)
        try:
            yield
        finally:
            for server in servers:
                self._servers[server].send_signal(signal.SIGCONT)

    def _request(self, server: str, path: str, body: bytes | None = None) -> str:
        headers = {"Authorization": f"Bearer {self.environment['TIDELOCK_TOKEN']}", "Content-Type": "application/json"}
        authority = self.environment["TIDELOCK_CA"]
        scheme = "https" if authority else "http"
        request = urllib.request.Request(f"{scheme}://127.0.0.1:{self.ports[server] + 1}/{path}", body, headers)
        trust = ssl.create_default_context(cafile=authority or None)
        with urllib.request.urlopen(request, context=trust) as page:
            return str(page.read().decode())

    def _healthy_status(self) -> Any:
        for server, process in self._servers.items():
            assert process.poll() is None, (self.folder / f"{server}.log").read_text()
        try:
            status = json.loads(self.run("status", "--json"))
        except ChildProcessError:
            return {}
        all_up = sum(server["up"] for server in status["servers"]) == len(self.ports)
        return status if all_up and status["shards"] and status["underReplicated"] + status["unavailable"] == 0 else {}

    def _start(self, server: str) -> None:
        seeds = ",".join(f"{self._host}:{port + 2}" for port in self.ports.values())
        command = [LAUNCHER, "server", f"--id={server}", f"--site={server}", f"--data={server}"]
        command += [f"--listen={self.address(server)}", f"--seeds={seeds}"]
        command += [f"--advertise={self._host}", f"--peer={self._host}:{self.ports[server] + 2}"]
        if self.environment["TIDELOCK_CA"]:
            command.append(f"--credentials=tidelock-credentials/servers/{server}")
        with open(self.folder / f"{server}.log", "ab") as log:
            self._servers[server] = subprocess.Popen(
                command, cwd=self.folder, env=self.environment, stdin=subprocess.DEVNULL, stdout=log, stderr=log
            )
