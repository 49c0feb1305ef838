"""While servers are killed, a connector in use keeps getting other partitions. No item is lost, doubled or reordered.

Writers follow 421 and resume at 412, as the manual says. Each attempt is refused or takes effect in all partitions.
"""

import itertools
import random
import threading
import time
from collections import Counter, defaultdict
from typing import Any

from harness.cluster import QUEUE, Answer, Cluster, Verdict, background, options, require, run, until

MOST = 5
PORTS = ["q/out", *(f"q@{index}/out" for index in range(MOST))]
ending = threading.Event()
resting = threading.Event()


class Client:
    """It has a seq at each port, and repeats each operation until the answer is final."""

    def __init__(self, cluster: Cluster, name: str) -> None:
        self.cluster, self.name = cluster, name
        self.settled: Counter[str] = Counter()

    def operate(self, method: str, port: str, **more: object) -> Answer:
        name = {"port": port, "client": self.name}
        answer = self.insist(method, name | {"seq": self.settled[port] + 1, "done": self.settled[port]} | more)
        if answer.status in (200, 409):
            self.settled[port] += 1
        elif answer.status == 412:
            resumed = self.insist("resume", name)
            require(not resumed.ok or resumed.body["nextSeq"] == self.settled[port] + 1, resumed)
        return answer

    def insist(self, method: str, body: dict[str, Any]) -> Answer:
        while True:
            answer = self.cluster.call(method, {"timeoutMs": 200} | body, random.randrange(self.cluster.size))
            if answer.status not in (0, 429, 503):
                return answer
            time.sleep(0.05)


def write(cluster: Cluster, key: str) -> int:
    """Returns how many items were acknowledged."""
    client, port, count = Client(cluster, key), "q/in", 0
    while not ending.wait(0.1):
        if resting.is_set():
            continue
        answer = client.operate("put", port, value={"k": key, "n": count})
        count += answer.ok
        port = port if answer.ok else answer.body.get("port", "q/in")
    return count


def read(cluster: Cluster, port: str, taken: list[tuple[str, int, str]], drained: threading.Event) -> None:
    client = Client(cluster, "reader")
    while not drained.is_set():
        answer = client.operate("take", port)
        if answer.ok:
            taken.append((answer.value["k"], answer.value["n"], port))
        elif answer.status != 409:
            time.sleep(0.1)


def divide(cluster: Cluster, count: int) -> int:
    return cluster.try_deploy("q", QUEUE, "--yes", *["--partitions", count, "--key", "k"] * bool(count)).code


def names(cluster: Cluster) -> list[str]:
    connectors = cluster.call("status", {}).body.get("connectors", [])
    return [each["name"] for each in connectors] if all(each["state"] == "running" for each in connectors) else []


def case() -> Verdict:
    rounds = options(rounds=4).rounds
    with Cluster() as cluster:
        require(divide(cluster, 2) == 0, "the first deploy failed")
        taken: list[tuple[str, int, str]] = []
        drained = threading.Event()
        writers = {key: background(lambda key=key: write(cluster, key)) for key in "abcdef"}
        readers = [background(lambda port=port: read(cluster, port, taken, drained)) for port in PORTS]
        layouts = [names(cluster)]
        for attempt, count in enumerate(itertools.islice(itertools.cycle([5, 3, 0, 4]), rounds)):
            # A busy connector is seldom empty, so the writers rest for every other attempt.
            if attempt % 2:
                resting.set()
            leader = cluster.index(cluster.call("status", {}).body["catalog"]["leader"])
            deploy = background(lambda count=count: divide(cluster, count))
            until(lambda deploy=deploy: deploy.done() or not names(cluster), 30, 0.002)  # type: ignore[misc]
            cluster.stop(leader, "kill")
            cluster.up().check()
            code = deploy.result()
            resting.clear()
            cluster.await_health()
            require(until(lambda: names(cluster), 60), "the partitions did not settle")
            wanted = [f"q@{index}" for index in range(count)] or ["q"]
            if names(cluster) not in {0: [wanted], 1: [layouts[-1]]}.get(code, [wanted, layouts[-1]]):
                return False, f"a deploy of {count} partitions ended with {code}, and left {names(cluster)}"
            layouts.append(names(cluster))
        ending.set()
        counts = {key: writer.result() for key, writer in writers.items()}
        until(lambda: len(taken) >= sum(counts.values()), 30)
        drained.set()
        for reader in readers:
            reader.result()

    # Two readers may note their items out of turn, so order is judged for each.
    seen: dict[tuple[str, str], list[int]] = defaultdict(list)
    for key, number, port in taken:
        seen[key, port].append(number)
    once = sorted(item[:2] for item in taken) == [(key, n) for key, count in counts.items() for n in range(count)]
    in_order = all(numbers == sorted(numbers) for numbers in seen.values())
    changes = sum(before != after for before, after in itertools.pairwise(layouts))
    require(changes, "no attempt found the partitions empty")
    return once and in_order, f"{len(taken)} items, each once: {once}, in order: {in_order}; {changes} new divisions"


run(case)
