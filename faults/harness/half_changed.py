"""Changes that stay half installed for several seconds, on servers of two releases.

Each queue gets a second fifo on another shard, with a subscriber between the two. Release 0.4.0 leaves the items in
the first, and later ones move them to the second. One of the two new parts also inherits ballast, which it fetches a
MiB at a time from far away. So the other is filled long before it, and a second plan would lose the items of `lost`,
and double those of `doubled`.
"""

import time
from functools import partial
from pathlib import Path

from harness import cluster as library
from harness.cluster import Answer, Cluster, Json, Result, Verdict, background, require, say, until

ITEMS = [1, 2, 3]
_BALLAST = 24
_FORM = f"(in, out, x[1..{_BALLAST}], y[1..{_BALLAST}]%s for i = 1..{_BALLAST} fifo1(x[i], y[i]) }}"
_ROUND_TRIP_MS = 150
QUEUE = _FORM % ") { fifo<100>(in, m) sync(m, out)"
AUDITED = _FORM % ", audit) { fifo<100>(in, m) sync(m, copy) fifo<100>(copy, audit) fifo<100>(m, out)"


class HalfChanged(Cluster):
    def __init__(self, old: str) -> None:
        """It begins on the release whose bin/tidelock is `old`."""
        require(old, "give --old")
        super().__init__(heap="768m")
        self.new, self.old = library.TIDELOCK, Path(old).absolute()
        library.TIDELOCK = self.old
        self._changes: dict[str, Json] = {}

    def up(self, *args: object) -> Result:
        delays = ",".join(f"{sites}={_ROUND_TRIP_MS}ms" for sites in ("a-b", "a-c", "b-c"))
        return super().up(*args, *(["--rtt", delays] if args else []))

    def catalog_leader(self) -> int:
        return self.index(self.call("status", {}).check().body["catalog"]["leader"])

    def restart_on(self, release: Path, servers: list[int]) -> None:
        for server in servers:
            self.stop(server)
            self.start_on(release)

    def start_on(self, release: Path) -> None:
        """Starts those that are down. The `up` of 0.5.0 does that too, but then cannot read a later status."""
        library.TIDELOCK = release
        self.up()
        require(until(lambda: self.cli("status", "--check").code == 0, 120), "a server did not rejoin")

    def prepare(self, near: int, far: int, dropping: bool = False) -> None:
        """Fills the queues. With `dropping`, a third loses its subscriber, and drops what has yet to pass that."""
        queue, audited = self._compiled("queue", QUEUE), self._compiled("audited", AUDITED)
        self._fill("lost", queue, near, ITEMS)
        self._changes["lost"] = self._request_for("lost", audited, {"out": near, "*": far})
        self._fill("doubled", queue, near, ITEMS)
        self._changes["doubled"] = self._request_for("doubled", audited, {"out": far, "x*": far, "y*": far, "*": near})
        if dropping:
            row = _FORM % "%s fifo<100>(in, m) fifo<100>(m, out)"
            self._fill("dropping", self._compiled("tapped", row % ", audit) { sync(m, audit)"), near, ITEMS + [4])
            for item in ITEMS:
                self.take("dropping/audit", "auditor", item, near).check()
            self.call("done", {"port": "dropping/audit", "client": "auditor", "done": len(ITEMS)}, near).check()
            change = self._request_for("dropping", self._compiled("plain", row % ") {"), {"*": far})
            self._changes["dropping"] = change | {"drop": ["in->m"]}

    def begin(self, via: int) -> None:
        """Returns once every change is logged as being installed, and the quick parts have had time for that."""
        for name in self._changes:
            background(partial(self.change, name, via))
        require(until(lambda: set(self.stages().values()) == {"REPLACING"}, 60, 0.02), self.stages())
        time.sleep(6 * _ROUND_TRIP_MS / 1000)

    def stages(self) -> dict[str, str]:
        """The last that the first server's copy of the catalog's log has for each queue."""
        files = sorted((self.servers[0].data / "groups/shard-0").rglob("*"))
        return self.stages_in(b"".join(file.read_bytes() for file in files if file.is_file()))

    def stages_in(self, catalog: bytes) -> dict[str, str]:
        rows = {name: catalog.rpartition(b'"name":"%s","stage":"' % name.encode()) for name in self._changes}
        return {name: rest[:20].partition(b'"')[0].decode() if found else "" for name, (_, found, rest) in rows.items()}

    def change(self, name: str, via: int = 0) -> Answer:
        return self.call("deploy", self._changes[name], via)

    def verdict(self, cluster: Cluster) -> Verdict:
        """Repeats each change in that cluster, once the first try has ended, and takes what the queues give."""

        def outcome(name: str) -> list[int]:
            def is_running() -> bool:
                rows = cluster.call("status", {"connector": name}).body.get("connectors", [])
                return [row["state"] for row in rows] == ["running"]

            def is_changed() -> bool:
                answer = cluster.call("deploy", self._changes[name])
                if "upgrade --finish" in str(answer.body):
                    say(answer.body["error"])
                    cluster.cli("upgrade", "--finish").check()
                return answer.ok

            require(until(is_running, 120) and until(is_changed, 120), f"{name} was not changed")
            return cluster.drain(f"{name}/out")[0]

        given = {name: outcome(name) for name in self._changes}
        healthy = until(lambda: cluster.cli("status", "--check").code == 0, 60)
        right = healthy and all(items == ITEMS for items in given.values())
        return right, f"of {ITEMS}, the queues gave {given}; the cluster is {'' if healthy else 'not '}healthy"

    def _compiled(self, name: str, body: str) -> Json:
        self.deploy(name, body)
        return dict(self.call("describe", {"connector": name}).check().body["connector"])

    def _request_for(self, name: str, connector: Json, places: dict[str, int]) -> Json:
        rules = [{"nodes": node, "site": self.servers[at].site, "spread": False} for node, at in places.items()]
        return {"name": name, "connector": connector, "placement": rules, "confirm": True}

    def _fill(self, name: str, connector: Json, server: int, items: list[int]) -> None:
        self.call("deploy", self._request_for(name, connector, {"*": server}), server).check()
        for item in items:
            self.put(f"{name}/in", "writer", item, item, server).check()
        ports = [f"{name}/x[{number + 1}]" for number in range(_BALLAST)]
        for put in [background(partial(self.put, port, "ballast", 1, port + "x" * 10**6, server)) for port in ports]:
            put.result().check()
