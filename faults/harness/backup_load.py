"""A load for the cases of `backup` and `restore`, and the check of every item, outcome and mark in a restored cluster.

Each writer puts 1, 2, 3, ... with the same seq. `split` has a buffer between two sites, from which a service relays to
`fan`, whose step spans three. `roam` can be moved all the time, and `grow` changed. `still` has a cell and a
dead letter.
"""

import json
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

from harness.cluster import Answer, Cluster, Json, background, require

_FAN = "(in, out1, out2) { sync(in, x) sync(in, y) fifo<100000>(x, out1) fifo<100000>(y, out2) }"
_STILL = '(set, get, in, out) { variable(set, get) fifo<9>(in, m) filter<"value.n > 0">(m, k) fifo<9>(k, out) }'
_KEPT = 20
_WRITTEN = "split", "roam", "grow"
CONNECTORS = ["fan", "grow", "roam", "split", "still"]


class Taken(NamedTuple):
    """A backup, and how many operations each port had completed when its command began and ended."""

    number: int
    before: dict[str, int]
    after: dict[str, int]


def complete(cluster: Cluster, method: str, body: Json) -> Answer:
    """Repeats a call at one server after another, until one knows the outcome."""
    for attempt in range(600):
        answer = cluster.call(method, body, attempt % cluster.size, wait=3)
        if answer.status not in (0, 503):
            return answer
        time.sleep(0.1)
    return answer


class Load:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.folder = cluster.root / "backups"
        ports = [f"{name}/in" for name in _WRITTEN] + ["split/out", "fan/in"]
        self._steps: dict[str, list[str]] = {port: [] for port in ports}
        self._stopping = threading.Event()
        self._threads: list[threading.Thread] = []
        a, b, c = (cluster.servers[server].site for server in range(3))
        self._apart = f"[{{nodes: in, site: {a}}}, {{nodes: out, site: {b}}}]"
        cluster.deploy("split", "(in, out) { fifo<100000>(in, out) }", self._apart)
        cluster.deploy("grow", "(in, out) { fifo<100000>(in, out) }", self._apart)
        cluster.deploy("roam", "(in, out) { fifo<100000>(in, out) }")
        cluster.deploy("fan", _FAN, f"[{{nodes: in, site: {c}}}, {{nodes: x, site: {a}}}, {{nodes: y, site: {b}}}]")
        cluster.deploy("still", _STILL, parts="import reo.variable;")
        self._generation = cluster.call("resume", {"port": "still/set", "client": "c"}).check().body["generation"]
        cluster.put("still/set", "c", 1, "latest").check()
        cluster.put("still/in", "c", 1, {"wrong": 1}).check()
        for name in _WRITTEN:
            self._write(name)
        self._repeat(self._relay, 0.02)

    def move_and_change(self) -> None:
        """From now on, without a pause. A move or change that is refused does not matter."""
        servers = self.cluster.servers
        self._repeat(lambda n: self.cluster.call("move", {"connector": "roam", "to": servers[n % 3].id}), 0)
        self._repeat(
            lambda n: self.cluster.try_deploy(
                "grow", f"(in, out) {{ fifo<{100000 + n}>(in, out) }}", "--yes", rules=self._apart
            ),
            0,
        )

    def stop(self) -> None:
        self._stopping.set()
        for thread in self._threads:
            thread.join()

    def back_up(self) -> Taken:
        before = self.counts()
        saved = json.loads(self.cluster.cli("backup", self.folder, "--json").check().out)
        return Taken(saved["backup"], before, self.counts())

    def counts(self) -> dict[str, int]:
        return {port: len(steps) for port, steps in self._steps.items()}

    def restore_arguments(self, target: Cluster) -> list[str | Path]:
        sites = [f"{self.cluster.servers[n].site}={self._new_site(target, n)}" for n in range(3)]
        return ["restore", self.folder, *(word for site in sites for word in ("--site", site))]

    def restore_and_check(self, target: Cluster, taken: Taken) -> list[str]:
        """Empties the target first, if an earlier backup was restored there."""
        for connector in target.call("status", {}).check().body["connectors"]:
            target.cli("undeploy", connector["name"], "--force").check()
        result = target.cli(*self.restore_arguments(target), "--backup", taken.number)
        return self.problems(target, taken) if result.code == 0 else [f"restore failed: {result.text}"]

    def problems(self, target: Cluster, taken: Taken) -> list[str]:
        """What is wrong in a cluster into which that backup has been restored. It takes all items."""
        found: list[str] = []
        old_steps = {step for steps in self._steps.values() for step in steps}

        def expect(what: str, actual: object, expected: object) -> None:
            if actual != expected:
                found.append(f"backup {taken.number}, {what}: {str(actual)[-200:]}, not {str(expected)[-200:]}")

        def completed(port: str) -> int:
            """How many operations the port has completed. The last must repeat, and one that is done must not."""
            last: int = complete(target, "resume", {"port": port, "client": "c"}).check().body["nextSeq"] - 1
            expect(f"{port} is of the backup's time", taken.before[port] <= last <= taken.after[port] + 1, True)
            if 0 < last <= len(self._steps[port]):
                expect(f"{port}'s step", self._send(target, port, last).body.get("step"), self._steps[port][last - 1])
            if last > _KEPT + 1:
                expect(f"{port} below its done mark", self._send(target, port, last - _KEPT - 1).status, 410)
            return last

        def drain(port: str, expected: list[object]) -> None:
            items: list[object] = []
            while True:
                seq, wait = len(items) + 1, 2500 if len(items) < len(expected) else 300
                request = {"port": port, "client": "new", "seq": seq, "done": seq - 1, "timeoutMs": wait}
                if not (answer := complete(target, "take", request)).ok:
                    return expect(port, (items, answer.outcome), (expected, "refused"))
                items.append(answer.value)
                expect(f"a step id at {port} is new", answer.body["step"] not in old_steps, True)

        sites = [target.servers[target.leader("fan", node)].site for node in ("x", "y", "in")]
        expect("the sites of the fan", sites, [self._new_site(target, server) for server in range(3)])
        last = {port: completed(port) for port in self._steps}
        expect("the relay holds at most one item", last["split/out"] - last["fan/in"] in (0, 1), True)
        held = {f"{name}/out": range(last.get(f"{name}/out", 0) + 1, last[f"{name}/in"] + 1) for name in _WRITTEN}
        held |= {port: range(1, last["fan/in"] + 1) for port in ("fan/out1", "fan/out2")}
        for drained in [background(lambda port=port: drain(port, list(held[port]))) for port in held]:
            drained.result()
        stale = [target.put("still/set", "c", seq, "latest", generation=self._generation).status for seq in (1, 2)]
        expect("a repeat and a new put in the old cluster's generation", stale, [200, 412])
        expect("the cell", target.take("still/get", "new", 1).value, "latest")
        expect("the dead letter", '{"wrong": 1}' in json.dumps(target.take("still/dead-letter", "new", 1).value), True)
        expect("a new step across three sites", target.put("fan/in", "new", 1, 0).status, 200)
        return found

    @staticmethod
    def _new_site(target: Cluster, server: int) -> str:
        """Each site gets the next one's name, so that the shards must change places."""
        return target.servers[(server + 1) % 3 % target.size].site

    def _write(self, name: str) -> None:
        self._repeat(lambda seq: self._operate(f"{name}/in", seq), 0.02)

    def _relay(self, seq: int) -> None:
        self._operate("split/out", seq)
        self._operate("fan/in", seq)

    def _operate(self, port: str, seq: int) -> None:
        while port == "split/out" and len(self._steps["split/in"]) < seq and not self._stopping.is_set():
            time.sleep(0.01)
        if not self._stopping.is_set():
            answer = self._send(self.cluster, port, seq, done=max(0, seq - _KEPT)).check()
            require(answer.value in (None, seq), f"{port} gave {answer} for {seq}")
            self._steps[port].append(answer.body["step"])

    @staticmethod
    def _send(cluster: Cluster, port: str, seq: int, **more: object) -> Answer:
        request = {"port": port, "client": "c", "seq": seq, **more}
        puts = port.endswith("/in")
        return complete(cluster, "put" if puts else "take", request | {"value": seq} if puts else request)

    def _repeat(self, work: Callable[[int], object], pause: float) -> None:
        def repeat() -> None:
            number = 0
            while not self._stopping.wait(pause):
                work(number := number + 1)

        self._threads.append(thread := threading.Thread(target=repeat, daemon=True))
        thread.start()
