#!/usr/bin/env python3
"""No request acts after a later `resume`, `forget` or admin change, however late it comes.

Writers and readers of a queue live many short lives. After each, all that it sent or might have sent is replayed
at random times, through any server, while leaders are killed and paused and the connector moves. A replay may only get
an outcome that the living client had asked for. That client is never disturbed, and each item arrives once.
Likewise an operator deploys, moves and undeploys another connector, and always finds it as it was left.

With `--control` requests are replayed while their life lasts, which the script must notice."""

import random
import threading
import time
from collections import Counter
from contextlib import suppress
from functools import partial
from queue import SimpleQueue
from typing import Any

import grpc  # type: ignore[import]

from harness import port_stream
from harness.cluster import Answer, Cluster, Json, Verdict, background, now, options, require, run, say
from harness.open_requests import Sent
from harness.port_stream import field, fields, varint

ARGS = options(control=False, faults=6, clients=3, seed=1)
QUEUE = "(in, out) { fifo<100000>(in, out) }"
LATEST = 300


def fixed(number: int, content: int) -> bytes:
    return varint(number << 3 | 1) + content.to_bytes(8, "little")


class Scene:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.over = threading.Event()
        self.stale: list[tuple[str, Json]] = []
        self.stale_streams: list[bytes] = []
        self.stale_changes: list[tuple[str, Json]] = []
        self.wrong: list[str] = []
        self.items: dict[str, list[str]] = {"put": [], "take": []}
        self.asked_at: dict[tuple[str, int, str], float] = {}
        self.repeats: list[tuple[Json, Answer]] = []
        self.replays: Counter[str] = Counter()

    def send(self, method: str, body: Json) -> Answer:
        if "port" not in body:
            return self.cluster.call(method, body, random.randrange(3))
        rest = {key: value for key, value in body.items() if key not in ("port", "client")}
        try:
            return Sent(self.cluster, random.randrange(3), method, body["port"], body["client"], **rest).answer()
        except OSError as error:
            return Answer(0, {"error": repr(error)})

    def insist(self, method: str, body: Json) -> Answer:
        end = now() + 120
        while (answer := self.send(method, body)).status in (0, 503):
            require(now() < end, answer)
            time.sleep(0.05)
        return answer

    def expect(self, right: object, problem: str) -> None:
        if not right:
            self.wrong.append(problem)
            self.over.set()

    def resume(self, name: Json) -> Json:
        while True:
            current = self.insist("resume", name | {"peek": True}).check().body["generation"]
            if (answer := self.insist("resume", name | {"generation": current})).status != 412:
                return answer.check().body

    def live(self, method: str, client: str) -> None:
        name: Json = {"port": "q/in" if method == "put" else "q/out", "client": client, "timeoutMs": 300}
        life, seq = name, 1
        while not self.over.is_set():
            sent = [(method, self.settle(method, life, seq + step)) for step in range(random.randrange(4))]
            seq += len(sent)
            if ARGS.control:
                self.retire(method, life, seq, sent)
            if random.random() < 0.3:
                self.insist("forget", life)
                self.retire(method, life, seq := 1, sent)
                time.sleep(random.random() / 5)
            state = self.resume(name)
            self.expect(state["nextSeq"] == seq, f"{client} left off at seq {seq}, and resumed at {state['nextSeq']}")
            self.retire(method, life, seq, sent)
            life = name | {"generation": state["generation"]}
            time.sleep(random.random() / 5)

    def settle(self, method: str, life: Json, seq: int) -> Json:
        began = now()
        body = life | {"seq": seq, "done": max(0, seq - 3)}
        if method == "put":
            body["value"] = f"{life['client']} at {began}"
        answer = self.insist(method, body)
        self.expect(answer.status in (200, 409), f"the living {body} got {answer}")
        if answer.ok:
            self.items[method].append(str(body.get("value", answer.value)))
            self.asked_at[life["client"], seq, answer.body["step"]] = began
        return body

    def retire(self, method: str, life: Json, seq: int, sent: list[tuple[str, Json]]) -> None:
        """Hands the replayers what a life has sent, and each kind of request that it might have sent next."""
        unsent = life | {"seq": seq, "done": seq - 1} | ({"value": "late"} if method == "put" else {})
        self.stale += [*sent, (method, unsent), ("done", life | {"done": seq - 1}), ("forget", life)]
        generation = 1
        if "generation" in life:
            self.stale.append(("resume", life))
            generation = int(life["generation"].rpartition(".")[2], 16)
        opening = field(1, life["port"]) + field(2, life["client"]) + field(12, 1)
        operation = port_stream.puts(seq, [b'"late"'], 300) if method == "put" else port_stream.takes(seq, 1, 300)
        reconnect, join = fixed(9, generation), fixed(10, generation)
        resume = field(3, 1) + fixed(9, random.randrange(2, 1 << 62)) + join
        self.stale_streams += [field(1, opening + way) + operation for way in (reconnect, join, resume)]

    def replay(self) -> None:
        while not self.over.wait(random.random() / 50):
            if self.stale:
                method, body = random.choice(self.stale[-random.choice([20, LATEST, 0]) :])
                answer = self.send(method, body)
                self.replays[f"{method} {answer.status}"] += 1
                if answer.ok and "seq" in body:
                    self.repeats.append((body, answer))
                else:
                    self.expect(answer.status in (0, 409, 410, 412, 503), f"a late {method} {body} got {answer}")

    def operate(self, shapes: list[Json]) -> None:
        """Each call has an id, so the answer 200 to a replay shows that it has acted, unless the operator sent it."""
        moves = [("move", {"connector": "side", "to": server.id}) for server in self.cluster.servers]
        deploys = [("deploy", {"name": "side", "connector": shape, "confirm": True}) for shape in shapes]
        changes: list[tuple[str, Any]] = [*deploys, *moves, ("undeploy", {"name": "side", "force": True})]
        shape = shapes[-1]
        while not self.over.is_set():
            version = self.insist("undeploy", {"name": "side", "ifVersion": "0"}).body["ifVersion"]
            method, body = random.choice(changes if shape else changes[: len(deploys)])
            answer = self.insist(method, sent := body | {"ifVersion": version, "id": f"sent {version}"})
            self.expect(answer.status in (200, 409), f"the operator's {method} got {answer}")
            if answer.ok and method != "move":
                shape = body.get("connector", {})
            unsent = [(kind, other | {"ifVersion": version, "id": f"{random.random()}"}) for kind, other in changes]
            self.stale_changes += [(method, sent), *unsent]
            time.sleep(0.5)
            while (described := self.insist("describe", {"connector": "side"}).body).get("unconfirmed"):
                time.sleep(0.05)
            found = described.get("connector", {})
            self.expect(found == shape, f"after its {method}, the operator found another connector")

    def replay_changes(self) -> None:
        while not self.over.wait(random.random() / 20):
            if self.stale_changes:
                method, body = random.choice(self.stale_changes)
                answer = self.send(method, body)
                self.replays[f"{method} {answer.status}"] += 1
                acted = answer.ok and not body["id"].startswith("sent") and answer.body.get("changed", True)
                self.expect(not acted, f"a late {method} got {answer}")

    def replay_streams(self, server: int) -> None:
        session = port_stream.connect(self.cluster.servers[server].address).stream_stream("/tidelock.v1.Ports/Session")
        while not self.over.wait(random.random() / 20):
            if self.stale_streams:
                request = random.choice(self.stale_streams[-LATEST:])
                with suppress(grpc.RpcError):
                    keys = first_word(session, request)
                    self.replays["stream error"] += 6 in keys
                    self.expect(1 not in keys, f"the late stream {request!r} was opened")


def first_word(session: grpc.StreamStreamMultiCallable, request: bytes) -> set[int]:
    """The fields of the first response that has any."""
    requests: SimpleQueue[bytes] = SimpleQueue()
    requests.put(request)
    try:
        return {key for key, _ in fields(next(filter(None, session(iter(requests.get, b""), timeout=5)), b""))}
    finally:
        requests.put(b"")


def disturb(c: Cluster, fault: str) -> None:
    leader = c.leader("q")
    if fault == "move":
        c.cli("move", "q", "--to", c.servers[random.choice(c.others(leader))].id).check()
    elif fault == "kill":
        c.stop(leader, "kill")
        time.sleep(2)
        c.up().check()
    else:
        c.fail(fault, leader)
        time.sleep(3)
        c.heal()
    c.await_health()
    time.sleep(2)


def case() -> Verdict:
    random.seed(ARGS.seed)
    with Cluster(heap="512m", faults=True) as c:
        c.deploy("q", QUEUE)
        scene = Scene(c)
        work = [partial(scene.live, method, f"{method}{n}") for method in scene.items for n in range(ARGS.clients)]
        work += [partial(scene.replay_streams, server) for server in range(3)] + [partial(scene.replay)] * 6
        shapes = []
        for places in 1, 2:
            c.try_deploy("side", f"(in, out) {{ fifo<{places}0>(in, out) }}", "--yes").check()
            shapes.append(c.call("describe", {"connector": "side"}).check().body["connector"])
        work += [partial(scene.operate, shapes), partial(scene.replay_changes)]
        threads = [background(each) for each in work]
        for number in range(ARGS.faults):
            if not scene.over.is_set():
                disturb(c, ("move", "kill", "pause")[number % 3])
        scene.over.set()
        for thread in threads:
            thread.result()
        taken = scene.items["take"] + c.drain("q/out")[0]
    scene.expect(sorted(taken) == sorted(scene.items["put"]), f"{len(scene.items['put'])} puts gave {len(taken)} items")
    for body, answer in scene.repeats:
        asked_at = scene.asked_at.get((body["client"], body["seq"], answer.body["step"]))
        scene.expect(asked_at and asked_at < answer.at, f"the late {body} fired")
    say(dict(sorted(scene.replays.items())), *scene.wrong[:5])
    kinds = [f"{method} 412" for method in ("put", "take", "done", "forget", "resume", "deploy", "move", "undeploy")]
    kinds += ["put 200", "stream error"]
    require(scene.wrong or all(scene.replays[kind] for kind in kinds), "some kind of request was never replayed")
    return not scene.wrong, f"{len(scene.wrong)} wrong answers in {scene.replays.total()} replays"


if __name__ == "__main__":
    run(case)
