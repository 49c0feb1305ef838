#!/usr/bin/env python3
"""A `delay`, a `join` and a `jobs` run under load while they are moved and changed, and servers fail. Each item and job
leaves exactly once, in the promised order, and nothing happens early."""

import random
import threading
import time
from collections import defaultdict
from collections.abc import Callable
from itertools import count, pairwise
from typing import Any, NamedTuple

from harness.cluster import Answer, Cluster, Verdict, background, now, options, require, run, say, until

WAIT, RETRY, TRIES = 1.5, 0.4, 3
BODIES = {
    "wait": '(in, out) { delay<"1500ms", K>(in, out) }',
    "pair": '(in[1..2], out, late) { join<"value.key", "1500ms", K>(in[1..2], out, late) }',
    "todo": '(in, work, result, out, failed) { jobs<"value.key", "1500ms", 3, K>(in, work, result, out, failed) }',
}


class Event(NamedTuple):
    """A completed operation. Its step lay between the two times."""

    value: Any
    sent: float
    answered: float


class Load:
    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self._seqs = defaultdict[str, int](int)
        self.log = defaultdict[str, list[Event]](list)
        self.writing, self.reading = True, True

    def once(self, port: str, client: str, value: object = None) -> Answer:
        """A put, or without a value a take, repeated until it has an outcome."""
        self._seqs[port + client] += 1
        seq, sent = self._seqs[port + client], now()
        body = {"port": port, "client": client, "seq": seq, "done": seq - 1, "timeoutMs": 300}
        body |= {} if value is None else {"value": value}
        for via in count(threading.get_native_id()):
            answer = self._cluster.call("take" if value is None else "put", body, via % self._cluster.size, wait=2)
            require(answer.status in (0, 200, 409, 503), answer)
            if answer.status in (200, 409):
                break
            time.sleep(0.05)
        if answer.ok:
            self.log[port].append(Event(answer.value if value is None else value, sent, now()))
        return answer

    def write(self, port: str, keys: int) -> None:
        for number in count():
            if not self.writing:
                return
            self.once(port, "writer", {"id": f"{port}:{number:06}", "key": random.randrange(keys)})
            time.sleep(0.02)

    def read(self, port: str) -> None:
        while self.reading:
            self.once(port, "reader")

    def work(self, name: str) -> None:
        while self.reading:
            if (job := self.once("todo/work", name)).ok:
                answers = [{"value": job.value["ticket"]}, {"error": "no", "retryMs": RETRY * 1000}, None]
                if answer := random.choices(answers, [12, 6, 1])[0]:
                    self.once("todo/result", name, {"ticket": job.value["ticket"], **answer})


def wrong_in_delay(log: dict[str, list[Event]]) -> list[str]:
    if [put.value for put in log["wait/in"]] != [take.value for take in log["wait/out"]]:
        return ["the delay lost, doubled or reordered items"]
    pairs = zip(log["wait/in"], log["wait/out"], strict=True)
    return [f"{put.value} came early" for put, take in pairs if take.answered < put.sent + WAIT]


def wrong_in_join(log: dict[str, list[Event]]) -> list[str]:
    wrong, groups = [], log["pair/out"] + log["pair/late"]
    sent = {put.value["id"]: put.sent for side in (1, 2) for put in log[f"pair/in[{side}]"]}
    if sorted(sent) != sorted(item["id"] for group in groups for item in group.value["items"] if item):
        return ["the join lost or doubled items"]
    for port in ("out", "late"):
        for group in log[f"pair/{port}"]:
            items = {side: item for side, item in enumerate(group.value["items"], 1) if item}
            fits = all(item["key"] == group.value["key"] and f"[{side}]" in item["id"] for side, item in items.items())
            early = port == "late" and group.answered < min(sent[item["id"]] for item in items.values()) + WAIT
            if not fits or early or (len(items) == 2) != (port == "out"):
                wrong.append(f"{port} gave {group.value}")
    return wrong


def wrong_in_jobs(log: dict[str, list[Event]]) -> list[str]:
    ends = {end.value["job"]["id"]: end for end in log["todo/out"] + log["todo/failed"]}
    if len(ends) < len(log["todo/out"] + log["todo/failed"]) or set(ends) != {p.value["id"] for p in log["todo/in"]}:
        return ["jobs were lost or doubled"]
    results = {result.value["ticket"]: result for result in log["todo/result"]}
    attempts, lines, wrong = defaultdict(list), defaultdict(list), []
    for take in sorted(log["todo/work"], key=lambda take: (take.value["job"]["id"], take.value["attempt"])):
        attempts[take.value["job"]["id"]].append(take)
        lines[take.value["job"]["key"]].append(take)
    for job, end in ends.items():
        numbers = [take.value["attempt"] for take in attempts[job]]
        last = attempts[job][-1].value
        right = len(end.value["errors"]) == len(numbers) == TRIES if "errors" in end.value else (
            end.value["value"] == last["ticket"])
        if not right or numbers != list(range(1, len(numbers) + 1)):
            wrong.append(f"{end.value} after the attempts {numbers}")
    for before, after in (pair for line in lines.values() for pair in pairwise(line)):
        first, second = (take.value["job"]["id"] for take in (before, after))
        free = before.sent + WAIT
        if result := results.get(before.value["ticket"]):
            free = min(free, result.sent + (RETRY if first == second else 0))
        if after.answered < free or ends[second].answered < ends[first].sent:
            wrong.append(f"{after.value} did not wait for {before.value}")
    return wrong


def case() -> Verdict:
    args = options(seed=1, rounds=8, faults="kill,terminate,pause,cut,all")
    dice = random.Random(args.seed)
    with Cluster(3, "512m", faults=True) as c:

        def deploy(name: str) -> str:
            rules = ",".join(f'{{nodes: "{nodes}", site: {dice.choice("abc")}}}' for nodes in ("in*", "out", "*"))
            body = BODIES[name].replace("K", str(200 + next(versions)))
            return c.try_deploy(name, body, "--yes", rules=dice.choice([f"[{rules}]", "[]"])).text.partition("\n")[0]

        def move(name: str) -> str:
            return c.cli("move", name, "--to", dice.choice(c.servers).id).last_line

        def start(work: Callable[..., object], *arguments: object) -> Any:
            return background(lambda: work(*arguments))

        def is_empty() -> bool:
            connectors = c.call("status", {}).body.get("connectors", [])
            return [b["fill"] for each in connectors for b in each["buffers"] if "dead" not in b["name"]] == [0, 0, 0]

        versions, load = count(), Load(c)
        say(*map(deploy, BODIES))
        inputs = {"wait/in": 1, "pair/in[1]": 100, "pair/in[2]": 100, "todo/in": 20}
        writers = [start(load.write, port, keys) for port, keys in inputs.items()]
        readers = [start(load.read, port) for port in ("wait/out", "pair/out", "pair/late", "todo/out", "todo/failed")]
        readers += [start(load.work, f"worker-{number}") for number in range(4)]
        for _ in range(args.rounds):
            c.await_health()
            changes = [start(dice.choice([deploy, move]), name) for name in BODIES]
            time.sleep(dice.uniform(1, 5))
            fault, server = dice.choice(args.faults.split(",")), dice.randrange(c.size)
            c.interrupt(fault, server, dice.choice([0.3, 1, 3]))
            say(fault, c.servers[server].id, [change.result(240) for change in changes])
        load.writing = False
        for writer in writers:
            writer.result(120)
        emptied = until(is_empty, 90)
        load.reading = False
        for reader in readers:
            reader.result(120)
    wrong = wrong_in_delay(load.log) + wrong_in_join(load.log) + wrong_in_jobs(load.log)
    wrong += [] if emptied else ["the buffers were not emptied"]
    say(*wrong[:10], {port: len(events) for port, events in load.log.items()})
    require(wrong or all(load.log.values()), "a port saw no step")
    return not wrong, f"{len(wrong)} broken promises in {sum(map(len, load.log.values()))} operations"


if __name__ == "__main__":
    run(case)
