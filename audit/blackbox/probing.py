"""What the scripted probes share: short ways to ask, and to note a difference from the documented answer."""

import json
from itertools import cycle
from typing import Any

from .cases import treo
from .cluster import Cluster, Ran
from .record import Finding
from .wire import Endpoint, Reply

QUEUE = treo("in, out", "fifo<1000>(in, out)")
SYNC = treo("in, out", "sync(in, out)")
APART = {"in": "a", "out": "b"}


class Probe:
    """Owns the connector `name`. Each request goes through the next server."""

    def __init__(self, cluster: Cluster, name: str) -> None:
        self.cluster = cluster
        self.name = name
        self._generations: dict[tuple[str, str], str] = {}
        self.findings: list[Finding] = []
        self.expectations = 0
        self._endpoints = cycle(cluster.endpoints)

    @property
    def server(self) -> Endpoint:
        return next(self._endpoints)

    def avoid(self, endpoint: Endpoint) -> None:
        self._endpoints = cycle([each for each in self.cluster.endpoints if each is not endpoint])

    async def waiting(self) -> int:
        ports = (await self.server.call("inspect", {"connector": self.name})).fields["ports"]
        return sum(client["waiting"] for port in ports for client in port["clients"])

    def expect(self, claim: str, actual: object, expected: object = True) -> None:
        self.expectations += 1
        if actual != expected:
            self.findings.append(Finding("interface", f"{self.name}: {claim}: expected {str(expected)[:200]}, "
                                                      f"got {str(actual)[:400]}"))

    def answers(self, claim: str, reply: Reply, status: int, **fields: Any) -> None:
        good = reply.status == status and all(reply.fields.get(key, ...) == value for key, value in fields.items())
        if 400 <= status < 500 and status != 409:
            good = good and set(reply.fields) == {"error"}
        self.expect(claim, (status, fields) if good else (reply.status, reply.body[:300]), (status, fields))

    def has(self, claim: str, fields: dict[str, Any], names: str) -> None:
        self.expect(f"fields missing from {claim}", set(names.split()) - set(fields), set())

    async def deploy(self, text: str, sites: dict[str, str] = APART) -> None:
        await self.cluster.deploy(self.name, text, sites)

    async def call(self, method: str, port: str, client: str, **fields: Any) -> Reply:
        if method != "resume" and (port, client) in self._generations:
            fields = {"generation": self._generations[port, client], **fields}
        reply = await self.server.call(method, {"port": f"{self.name}/{port}", "client": client, **fields}, 40)
        if method == "resume" and "generation" in reply.fields:
            self._generations[port, client] = reply.fields["generation"]
        return reply

    async def put(self, seq: Any, value: Any, port: str = "in", client: str = "w", **fields: Any) -> Reply:
        return await self.call("put", port, client, seq=seq, value=value, **{"timeoutMs": 25_000, **fields})

    async def take(self, seq: int, port: str = "out", client: str = "r", **fields: Any) -> Reply:
        return await self.call("take", port, client, seq=seq, **{"timeoutMs": 25_000, **fields})

    async def put_text(self, seq: int, text: bytes, client: str = "w") -> Reply:
        head = json.dumps({"port": f"{self.name}/in", "client": client, "seq": seq})[:-1]
        return await self.server.send("POST /v1/put", head.encode() + b', "value":' + text + b"}", 40)

    async def exits(self, code: int, *arguments: str, stdin: str = "") -> Ran:
        ran = await self.cluster.run(*arguments, stdin=stdin)
        claim = f"`tidelock {' '.join(arguments)}`"
        self.expect(f"exit code of {claim}, which said {(ran.out + ran.err)[-300:]!r}", ran.code, code)
        if "--json" in arguments:
            self.expect(f"one JSON object from {claim} in {ran.out[:200]!r}, {ran.err[:200]!r}",
                        len(ran.out.splitlines()) == 1 and bool(ran.fields))
        return ran
