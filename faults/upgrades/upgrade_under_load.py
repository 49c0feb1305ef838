"""The folders of an earlier release open whole after kill -9 under load, also if the upgrade is killed too.

`--old` is that release's bin/tidelock. Clients use buffers within a shard and across two, and steps across two and
three. One connector with a ring of tokens is changed all the time, one is moved, and one is flooded. All servers are
killed at a random moment. This release is killed as it starts, and again amid its conversion. Then each operation is
repeated and must get its outcome, each completed put's item must arrive once and in order, and the ring must have one
token.
"""

import random
import threading
import time
from functools import partial
from itertools import count

from harness.cluster import Answer, Json, Verdict, background, now, options, require, run, say, until
from harness.upgrading import Upgrading

QUEUE = "(in, out) { fifo<20000>(in, out) }"
RING = "(in, out, turn[1..3]) { fifo<20000>(in, out) sequencer(turn[1..3]) }"
IDLE = 40
MOST_OPERATIONS = 5000  # All outcomes are kept.


def rules(sites: dict[str, str]) -> str:
    return "".join(f'- {{nodes: "{nodes}", site: {site}}}\n' for nodes, site in sites.items())


class Client:
    """Puts numbers to an `in`, or takes from any other port, and never says done."""

    def __init__(self, cluster: Upgrading, port: str) -> None:
        self.port, self._cluster, self._via = port, cluster, random.randrange(3)
        self.connector, _, name = port.partition("/")
        self.puts = name == "in"
        self.outcomes: list[Json] = []

    def ask(self, seq: int, timeout_ms: int = 200) -> Answer:
        request = {"port": self.port, "client": "c", "seq": seq, "timeoutMs": timeout_ms}
        if self.puts:
            return self._cluster.call("put", request | {"value": seq}, self._via)
        return self._cluster.call("take", request, self._via)

    def work(self, stop: threading.Event) -> None:
        while not stop.is_set() and len(self.outcomes) < MOST_OPERATIONS:
            if (answer := self.ask(len(self.outcomes) + 1)).outcome in ("completed", "refused"):
                self.outcomes.append(answer.body)
            time.sleep(0.001 if self.puts else 0.005)

    def insist(self, seq: int, timeout_ms: int = 200) -> Json:
        end = now() + 30
        while (answer := self.ask(seq, timeout_ms)).outcome == "unknown" and now() < end:
            time.sleep(0.1)
        return answer.body

    def altered(self) -> int:
        """Repeats all, and settles the operation that was under way."""
        altered = sum(self.insist(seq) != outcome for seq, outcome in enumerate(self.outcomes, 1))
        self.outcomes.append(self.insist(len(self.outcomes) + 1))
        return altered

    def items(self) -> list[int]:
        """What it has put; or what it has taken, and all that it can still take."""
        while not self.puts and (more := self.insist(len(self.outcomes) + 1, 2000)).get("outcome") == "completed":
            self.outcomes.append(more)
        numbered = enumerate(self.outcomes, 1)
        return [each.get("value", seq) for seq, each in numbered if each.get("outcome") == "completed"]


class Flood:
    """Commands that stream numbers through a buffer between two shards, as fast as they can."""

    TAKE = "take", "flood/out", "--follow", "--client", "reader"

    def __init__(self, cluster: Upgrading) -> None:
        self._cluster, self._printed = cluster, cluster.root / "printed"
        cluster.deploy("flood", QUEUE, rules({"in": "a", "out": "b"}))
        with open(self._printed, "w") as sink:
            cluster.start(*self.TAKE, stdout=sink)
        cluster.start("put", "flood/in", "--client", "writer", feed="".join(f"{n}\n" for n in range(1, 5_000_000)))
        require(until(lambda: self._printed.stat().st_size, 30), "the flood did not begin")

    def verdict(self) -> Verdict:
        """The reader gets again what it had printed and not yet said done to."""
        before = [int(line) for line in self._printed.read_text().split("\n")[:-1]]
        after = [int(line) for line in self._cluster.cli(*self.TAKE, "--timeout", "3s").out.split()]
        put = self._cluster.call("resume", {"port": "flood/in", "client": "writer"}).check().body["nextSeq"] - 1
        whole = before[: after[0] - 1 if after else None] + after == list(range(1, put + 1)) and len(before) <= put
        return whole, f"a flood of {put} items is {'whole' if whole else 'BROKEN'}, {len(after)} after the upgrade"


def deploy(cluster: Upgrading) -> list[Client]:
    cluster.deploy("whole", QUEUE, rules({"*": "a"}))
    cluster.deploy("moved", QUEUE)
    cluster.deploy("split", QUEUE, rules({"in": "b", "out": "c"}))
    cluster.deploy("meet", "(in, out) { sync(in, out) }", rules({"in": "c", "out": "a"}))
    fan = "(in, out, copy) { sync(in, out) sync(in, far) fifo<20000>(far, copy) }"
    cluster.deploy("fan", fan, rules({"in": "a", "out": "b", "*": "c"}))
    cluster.deploy("changed", RING, parts="import reo.sequencer;")
    form = cluster.call("describe", {"connector": "whole"}).check().body["connector"]
    for name in "gone", *(f"idle{number}" for number in range(IDLE)):
        cluster.call("deploy", {"name": name, "connector": form, "placement": []}).check()
    gone = [Client(cluster, "gone/in"), Client(cluster, "gone/out")]
    for client in gone:
        client.outcomes.append(client.insist(1, 5000))
    cluster.call("undeploy", {"name": "gone"}).check()
    ports = [f"{name}/{port}" for name in "whole moved split meet fan changed".split() for port in ("in", "out")]
    return gone + [Client(cluster, port) for port in (*ports, "fan/copy")]


def change(cluster: Upgrading, stop: threading.Event) -> None:
    form = cluster.call("describe", {"connector": "changed"}).check().body["connector"]
    for turn in count():
        if stop.is_set():
            return
        nodes = "in", "out", "turn[1]", "turn[2]", "turn[3]"
        placement = [{"nodes": node, "site": random.choice("abc")} for node in nodes]
        cluster.call("deploy", {"name": "changed", "connector": form, "placement": placement, "confirm": True})
        cluster.put(f"changed/turn[{turn % 3 + 1}]", f"t{turn}", 1, 0, timeoutMs=200)


def move(cluster: Upgrading, stop: threading.Event) -> None:
    """Release 0.1.0 has no such call."""
    while not stop.wait(0.02):
        cluster.call("move", {"connector": "moved", "to": random.choice(cluster.servers).id})


def case() -> Verdict:
    given = options(old="", seed=random.randrange(10**6))
    random.seed(given.seed)
    load_s, start_s = random.uniform(3, 8), random.uniform(0.5, 4)
    with Upgrading(given.old) as cluster:

        def converted() -> int:
            return sum(server.log.read_text(errors="replace").count("Converted ") for server in cluster.servers)

        cluster.start_all()
        clients, stop = deploy(cluster), threading.Event()
        flood = Flood(cluster)
        busy = [background(lambda: change(cluster, stop)), background(lambda: move(cluster, stop))]
        busy += [background(partial(each.work, stop)) for each in clients if each.connector != "gone"]
        time.sleep(load_s)
        cluster.crash_and_upgrade()
        stop.set()
        for work in busy:
            work.result()
        require(all(client.outcomes for client in clients), "a client had no outcome before the crash")
        for patience_s in start_s, 30:
            cluster.launch_all()
            until(lambda: converted() > 0, patience_s, 0.002)
            cluster.kill_everything()
        say(f"seed {given.seed}: the upgrade was killed with {converted()} of {IDLE + 8} connectors converted")
        cluster.start_all()
        if not cluster.settles():
            return False, f"the connectors are still {cluster.states()}"

        operations = sum(len(client.outcomes) for client in clients)
        altered = sum(each.result() for each in [background(client.altered) for client in clients])
        items = dict(zip(clients, [each.result() for each in [background(client.items) for client in clients]]))
        put = {client.connector: items[client] for client in clients if client.puts}
        wrong = [client.port for client in clients if items[client] != put[client.connector]]
        whole, of_flood = flood.verdict()
        buffers = cluster.call("inspect", {"connector": "changed"}).check().body["buffers"]
        tokens = sum(buffer["fill"] for buffer in buffers if "sequencer" in buffer["name"])
        say("undeploy of the drained ring:", ended := cluster.call("undeploy", {"name": "changed"}))
    figure = f"{altered} of {operations} outcomes altered; ports with wrong items: {wrong}; {tokens} token"
    return not altered and not wrong and tokens == 1 and ended.ok and whole, f"{figure}; {of_flood}"


run(case)
