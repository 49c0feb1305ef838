#!/usr/bin/env python3
"""Runs of steps and ranges of requests keep the promises, whatever happens in their middle.

Streams send bursts. At any seq they cancel, time out, say done, recall, hang up, send a value that is no JSON, or
repeat with another value. Meanwhile servers fail, and connectors are moved and changed. One backlog drains from disk.
With `--old`, the cluster begins on that release's bin/tidelock, and is killed and upgraded halfway.
With `--batches`, every second client sends batches over HTTP instead.
"""

import json
import queue
import random
import struct
import time
from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from http.client import HTTPException
from itertools import groupby, pairwise
from pathlib import Path
from typing import Any, NamedTuple
from urllib.error import HTTPError
from urllib.request import Request, urlopen

from harness import cluster as library
from harness.cluster import Cluster, Json, Verdict, background, now, options, require, run, say, until
from harness.port_stream import Stream, connect, field, fields, puts, takes

GONE, CONFLICT = 6, 7
OWN, OTHER, NO_JSON, RECALL = range(4)  # What a request has as its value.
FAN = "(in, out, x, late) { sync(in, out) sync(in, x) fifo<300>(in, late) }"


class Shape(NamedTuple):
    """Only a port named `late` lies behind a buffer."""

    body: str
    sites: dict[str, str]
    clients: str  # The port of each.


SHAPES = {
    "moved": Shape(FAN, {}, "in in out out x x late"),
    "cut": Shape(FAN, {"in": "a", "out": "b", "x": "c"}, "in out x late"),
    "changed": Shape("(in, in2, out) { sync(in, out) sync(in2, out) }", {"in": "a", "out": "b"}, "in in2 out out"),
    "pair": Shape("(in, out) { sync(in, out) }", {"in": "c", "out": "a"}, "in out"),
    "deep": Shape('(in, b, late) { fifo<8000>(in, late) transformer<"[value]">(b, late) }', {}, "in late late"),
}


class Outcome(NamedTuple):
    step: int
    item: bytes


REFUSED = Outcome(0, b"")


class Listener(Stream):
    """Keeps its responses."""

    def __init__(self, channel: Any, port: str, client: str) -> None:
        self.responses: queue.SimpleQueue[bytes] = queue.SimpleQueue()
        super().__init__(channel, port, client)

    def _count(self, response: bytes) -> str:
        self.responses.put(response)
        return super()._count(response)


def parts(message: bytes, number: int) -> list[Any]:
    return [content for key, content in fields(message) if key == number]


class Client:
    """A stream has at most one request out for each seq, so each answer is known to be for one value."""

    def __init__(self, cluster: Cluster, port: str, name: str, seed: float) -> None:
        self.port, self.name, self.writes = port, name, "/in" in port
        self.outcomes: dict[int, Outcome] = {}
        self.wrongs: list[str] = []
        self.repeats = 0
        self.idle, self.ending = port == "deep/late", False
        self._cluster, self._random, self._leader = cluster, random.Random(seed), ""
        self._asked: dict[int, int] = {}
        self._done = self._settled = self._last = 0

    def work(self) -> None:
        while not self.is_over():
            address, self._leader = self._leader or self._random.choice(self._cluster.servers).address, ""
            with connect(address) as channel:
                stream = Listener(channel, self.port, self.name)
                self._asked.clear()
                if stream.opened.wait(2):
                    self._talk(stream, now() + self._random.uniform(0.1, 3))
                stream.close()

    def is_over(self) -> bool:
        return self.ending and self._settled == self._last

    def completed(self) -> list[Outcome]:
        return [outcome for _, outcome in sorted(self.outcomes.copy().items()) if outcome != REFUSED]

    def _talk(self, stream: Listener, end: float) -> None:
        while not self.is_over():
            time.sleep(0.05)
            ended = stream.ended
            with suppress(queue.Empty):
                while True:
                    self._hear(stream.responses.get_nowait())
            if ended:
                return
            stream.send(self._next_request())
            if now() > end:
                time.sleep(self._random.uniform(0, 0.01))
                return

    def _next_request(self) -> bytes:
        draw, request = self._random.random, b""
        if draw() < 0.2:
            self._done = self._random.randint(self._done, self._settled)
            request += field(2, self._done)
        if not self.ending and not self.idle and self._last - self._settled < 150:
            self._last += self._random.randint(1, 100)
        first = self._random.randint(self._done, self._settled) + 1
        kept = range(first, min(first + 100, self._settled + 1) if draw() < 0.4 else first)
        if kept and draw() < 0.3 and self._asked.keys().isdisjoint(kept):
            self._asked |= dict.fromkeys(kept, RECALL)
            request += field(8, field(1, first) + field(2, len(kept)))
        request += self._ask([*kept, *range(self._settled + 1, self._last + 1)])
        return request + field(5, int(draw() < 0.05 or self.ending))

    def _ask(self, wanted: list[int]) -> bytes:
        request = b""
        timeout_ms = self._random.choice([0, 5, 50]) if self._random.random() < 0.2 else None
        numbered = enumerate([seq for seq in wanted if seq not in self._asked])
        for _, stretch in groupby(numbered, lambda pair: pair[1] - pair[0]):
            seqs = [seq for _, seq in stretch]
            self._asked |= zip(seqs, self._random.choices([OWN, OTHER, NO_JSON], [300, 10, 1], k=len(seqs)))
            if self.writes:
                request += puts(seqs[0], [self._item(seq, self._asked[seq]) for seq in seqs], timeout_ms)
            else:
                request += takes(seqs[0], len(seqs), timeout_ms)
        return request

    def _item(self, seq: int, kind: int) -> bytes:
        padding = "x" * (seq % 100 + 3000 * self.port.startswith("deep"))
        return json.dumps([self.name, seq, kind, padding]).encode() + b"]" * (kind == NO_JSON)

    def _hear(self, response: bytes) -> None:
        for completed in parts(response, 2):
            items, first = parts(completed, 3), parts(completed, 1)[0]
            for seq, (step,) in enumerate(struct.iter_unpack("<Q", b"".join(parts(completed, 2))), first):
                kind = self._asked.pop(seq)
                put = self.outcomes[seq].item if kind == RECALL else self._item(seq, kind)
                self._note(seq, Outcome(step, put if self.writes else items[seq - first]))
        for other in parts(response, 3):
            kind = self._asked.pop(seq := parts(other, 1)[0])
            codes = [parts(error, 1)[0] for error in parts(other, 4)]
            same = not self.writes or kind == RECALL or self.outcomes.get(seq, REFUSED).item == self._item(seq, kind)
            if parts(other, 2):
                self._note(seq, REFUSED)
            elif (GONE in codes and seq > self._done) or (CONFLICT in codes and same):
                self.wrongs.append(f"{self.port}: {other!r}")
        for redirect in parts(response, 5):
            self._leader = b"".join(parts(redirect, 1)).decode()
        self.wrongs += [f"{self.port}: {error!r}" for error in parts(response, 6) if CONFLICT in parts(error, 1)]

    def _note(self, seq: int, outcome: Outcome) -> None:
        self.repeats += seq in self.outcomes
        if self.outcomes.setdefault(seq, outcome) != outcome:
            self.wrongs.append(f"{self.port}: {seq} was {self.outcomes[seq]!s:.70}, and then {outcome!s:.70}")
        while self._settled + 1 in self.outcomes:
            self._settled += 1


class BatchClient(Client):
    """Each batch begins among settled or released operations, and goes on to new ones."""

    def work(self) -> None:
        while not self.is_over():
            time.sleep(0.05)
            if self._random.random() < 0.2:
                self._done = self._random.randint(self._done, self._settled)
            if not self.ending and not self.idle and self._settled == self._last:
                self._last += self._random.randint(1, 300)
            if seqs := range(max(1, self._settled + 1 - self._random.randrange(100)), self._last + 1):
                self._send(seqs)

    def _send(self, seqs: range) -> None:
        body: Json = {"port": self.port, "client": self.name, "seq": seqs[0], "done": self._done}
        if self.writes:
            body["values"] = [json.loads(self._item(seq, OWN)) for seq in seqs]
        else:
            body["count"] = len(seqs)
        body["timeoutMs"] = self._random.choice([0, 5, 50, 500, 2000])
        request = Request(f"{self._random.choice(self._cluster.servers).http}/v1/{'put' if self.writes else 'take'}")
        try:
            with urlopen(request, json.dumps(body).encode(), self._random.choice([0.03, 5, 5, 5])) as reply:
                entries = json.load(reply)["outcomes"]
        except HTTPError as error:
            if error.code not in (429, 503) and not (error.code == 410 and seqs[-1] <= self._done):
                self.wrongs.append(f"{self.port}: {seqs} got {error.code} {error.read()!r}")
            return
        except (OSError, HTTPException):
            return
        if (reply.status == 200) != all(entry.get("outcome") == "completed" for entry in entries):
            self.wrongs.append(f"{self.port}: {seqs} got {reply.status}")
        for seq, entry in zip(seqs, entries, strict=True):
            if entry["seq"] != seq or ("error" in entry and seq > self._done):
                self.wrongs.append(f"{self.port}: {seq} got {entry}")
            elif entry.get("outcome") == "refused":
                self._note(seq, REFUSED)
            elif entry.get("outcome") == "completed":
                item = self._item(seq, OWN) if self.writes else json.dumps(entry["value"]).encode()
                self._note(seq, Outcome(int(entry["step"], 16), item))


def completed_at(clients: list[Client], chosen: Callable[[Client], bool]) -> list[Outcome]:
    return [outcome for client in clients if chosen(client) for outcome in client.completed()]


def misdelivered(clients: list[Client], port: str) -> int:
    """The items that a port has lost, doubled, made up, or got in another step than their put's."""
    inputs = port.partition("/")[0] + "/in"
    sent, got = (
        Counter(outcome.item if port.endswith("late") else outcome for outcome in completed_at(clients, chosen))
        for chosen in (lambda client: client.port.startswith(inputs), lambda client: client.port == port)
    )
    return ((sent - got) + (got - sent)).total()


def judge(clients: list[Client]) -> list[str]:
    wrongs = [wrong for client in clients for wrong in client.wrongs]
    wrongs += [f"{client.port} never settled" for client in clients if not client.is_over()]
    steps = [outcome.step for outcome in completed_at(clients, lambda client: client.writes or "late" in client.port)]
    wrongs += ["steps share an id"] * (len(set(steps)) < len(steps))
    for reader in (client for client in clients if not client.writes):
        if count := misdelivered(clients, reader.port):
            wrongs.append(f"{reader.port} has {count} wrong items")
        by_writer = sorted((json.loads(outcome.item) for outcome in reader.completed()), key=lambda item: str(item[0]))
        wrongs += [f"{reader.port} is out of order"] * any(one >= other for one, other in pairwise(by_writer))
    return wrongs


def placement(sites: dict[str, str]) -> list[dict[str, str]]:
    return [{"nodes": node, "site": site} for node, site in sites.items()]


def rearrange(c: Cluster, form: Json, end: float) -> None:
    while now() < end:
        for name in "moved", "deep":
            c.call("move", {"connector": name, "to": random.choice(c.servers).id}, wait=10)
        rules = placement({node: random.choice("abc") for node in ("in", "in2", "out")})
        c.call("deploy", {"name": "changed", "connector": form, "placement": rules, "confirm": True}, wait=10)
        time.sleep(2)


def disturb(c: Cluster, seconds: float) -> None:
    until(lambda: c.call("describe", {"connector": "changed"}).ok, 60)
    form = c.call("describe", {"connector": "changed"}).check().body["connector"]
    end = now() + seconds
    admin = background(lambda: rearrange(c, form, end))
    while now() < end:
        c.interrupt(random.choice(["kill", "pause", "pause", "cut"]), random.randrange(3), 1.6)
        time.sleep(2)
    admin.result()


def case() -> Verdict:
    given = options(seed=1, seconds=60, old="", batches=False)
    random.seed(given.seed)
    this_release = library.TIDELOCK
    library.TIDELOCK = Path(given.old or this_release).absolute()
    with Cluster(heap="512m", faults=True) as c:
        clients: list[Client] = []
        for name, shape in SHAPES.items():
            c.deploy(name, shape.body, json.dumps(placement(shape.sites)))
            for number, port in enumerate(shape.clients.split()):
                kind = BatchClient if given.batches and (len(clients) + given.seed) % 2 else Client
                clients.append(kind(c, f"{name}/{port}", f"c{number}", random.random()))
        workers = [background(client.work) for client in clients]
        disturb(c, given.seconds / 2)
        library.TIDELOCK = this_release
        c.interrupt("all", 0, 0)
        for client in clients:
            client.idle = False
        disturb(c, given.seconds / 2)

        for client in clients:
            client.ending = client.writes
        until(lambda: all(each.is_over() for each in clients if each.writes), 30)
        until(lambda: not any(misdelivered(clients, each.port) for each in clients if not each.writes), 60, 2)
        for client in clients:
            client.ending = True
        until(lambda: all(worker.done() for worker in workers), 30)
        for worker in workers:
            require(not (worker.done() and worker.exception()), worker.done() and repr(worker.exception()))
        logs = [line for server in c.servers for line in server.log.read_text(errors="replace").splitlines()]
        wrongs = judge(clients) + [line for line in logs if line.startswith("java.lang.")]
        names = "steps_in_runs", "prepared_runs", "split_prepares", "recovered_copies", "chunks_loaded"
        say(counts := {name: int(sum(c.metric(name, server) for server in range(3))) for name in names})
        require(wrongs or (counts["prepared_runs"] and counts["chunks_loaded"]), "no run crossed a cut, or no chunk")
    operations, repeats = sum(len(each.outcomes) for each in clients), sum(each.repeats for each in clients)
    return not wrongs, f"{len(wrongs)} wrong among {operations} operations and {repeats} repeats {wrongs[:5]}"


run(case)
