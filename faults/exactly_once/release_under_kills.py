#!/usr/bin/env python3
"""examples/release, while its workers and the servers are killed and requests are cancelled at each stage. Each request
gets the right reply, once and under its firm's name. What it booked fits it, the history has it once, and every berth,
crane and truck is free at the end."""

import json
import random
from collections import Counter
from collections.abc import Iterable
from typing import NamedTuple

from harness import services
from harness.cluster import Cluster, Json, Verdict, background, options, require, run, until

KINDS = "berth", "crane", "truck"
FIRMS = "acme", "brill"
TERMINALS = "north", "south"
RESOURCES: dict[str, Json] = {
    f"{kind} {n}": {"id": f"{kind} {n}", "terminal": TERMINALS[n % 2], "tonnes": 25 if n < 4 else 45}
    for kind in KINDS
    for n in range(16)
}


class Fate(NamedTuple):
    """What befalls a request, and the replies that are then right."""

    right: set[str]
    asked: Json = {}
    approved: bool = True
    cancelled: str = "never"


FATES = {
    3: Fate({"late"}, approved=False),
    5: Fate({"cancelled"}, approved=False, cancelled="in the fault"),
    7: Fate({"failed"}, {"damaged": True}),
    9: Fate({"cancelled"}, {"tonnes": 99}, cancelled="in the fault"),
    10: Fate({"cancelled"}, {"tonnes": 99}, cancelled="with its approval"),
    11: Fate({"cancelled"}, {"seconds": 3600}, approved=False, cancelled="while moving"),
    13: Fate({"cancelled", "released"}, {"seconds": 2}, cancelled="in the fault"),
    15: Fate({"released"}, cancelled="by another firm"),
}


def fate(number: int) -> Fate:
    return FATES.get(number % 20, Fate({"released"}))


def firm(number: int) -> str:
    return FIRMS[number // 3 % 2]


def request(number: int) -> Json:
    usual = {"visit": str(number), "terminal": TERMINALS[number // 7 % 2], "tonnes": 20 if number % 3 else 40}
    return usual | fate(number).asked


def fits(reply: Json) -> bool:
    asked = request(int(reply["visit"]))
    berth, crane, truck = (RESOURCES[reply["detail"][kind]] for kind in KINDS)
    strong = min(crane["tonnes"], truck["tonnes"]) >= asked["tonnes"]
    return bool(strong and berth["terminal"] == crane["terminal"] == asked["terminal"])


class Port:
    """The connector, as its firms, customs and the yard use it."""

    def __init__(self, cluster: Cluster) -> None:
        self._c = cluster
        self._seqs = Counter[tuple[str, str]]()

    def deploy(self, deadline: str, lease: str) -> None:
        params = "--param", f"deadline={deadline}", "--param", f"lease={lease}"
        history = "--history", "1d", "--history-key", "visit,job.visit"
        self._c.cli("deploy", "examples/release/release.treo", *params, *history, "--yes").check()

    def put(self, port: str, client: str, value: object) -> None:
        self._seqs[port, client] += 1
        seq = self._seqs[port, client]
        require(until(lambda: self._c.put(f"release/{port}", client, seq, value, done=seq - 1).ok, 120), "no put")

    def ask(self, number: int) -> None:
        self.put("ask", firm(number), request(number))

    def approve(self, number: int) -> None:
        self.put("customs", "customs", {"firm": firm(number), "visit": str(number)})

    def cancel(self, numbers: Iterable[int], by: int = 0) -> None:
        for number in numbers:
            self.put("cancel", firm(number + 3 * by), {"visit": str(number)})

    def cancel_moving(self, numbers: set[int]) -> None:
        def all_cancelled() -> bool:
            self.cancel(moving := [number for number in numbers if "work" in self.story(number)])
            numbers.difference_update(moving)
            return not numbers

        require(until(all_cancelled, 120), "no worker took the long jobs")

    def buffers(self) -> list[Json]:
        return list(self._c.call("inspect", {"connector": "release", "limit": 100}).body.get("buffers", []))

    def answered(self) -> int:
        return sum(int(buffer.get("fill", 0)) for buffer in self.buffers() if buffer["name"].endswith("->reply"))

    def story(self, number: int) -> Counter[str]:
        """The ports at which the history has that visit."""
        steps = self._c.call("history", {"connector": "release", "key": str(number)}).body.get("steps", [])
        return Counter(done["port"].partition("/")[2] for step in steps for done in step["operations"])


def case() -> Verdict:
    args = options(rounds=3, containers=100)
    everyone = range(args.rounds * args.containers)
    silent = [number for number in everyone if fate(number).right == {"late"}]

    with Cluster(faults=True) as c:
        port = Port(c)
        port.deploy("1h", "1s")
        for name, resource in RESOURCES.items():
            port.put(name.split()[0], "yard", resource)
        mover, said = [services.python(), "examples/release/mover.py"], c.file("said", "")
        for turn in range(args.rounds):
            batch = everyone[turn * args.containers :][: args.containers]

            def cancelled(when: str) -> list[int]:
                return [number for number in batch if fate(number).cancelled == when]

            hasty = cancelled("with its approval")
            calls = [(port.ask, n) for n in batch]
            calls += [(port.approve, n) for n in batch if fate(n).approved and n not in hasty]
            for call, number in random.Random(turn).sample(calls, len(calls)):
                call(number)
            for number in hasty:
                approval = background(lambda: port.approve(number))
                port.cancel([number])
                approval.result()
            port.cancel(cancelled("by another firm"), by=1)
            goal = port.answered() + 12
            workers = [services.start(c, mover, stdout=said.open("a")) for _ in range(3)]
            require(until(lambda: port.answered() >= goal, 60, 0.02), "the workers did not work")
            workers.pop().kill()
            leader = c.leader("release")
            cancels = background(lambda: port.cancel(cancelled("in the fault")))
            c.interrupt("kill" if turn else "all", leader, 0)
            c.await_health()
            cancels.result()
            if turn + 1 < args.rounds:
                for worker in workers:
                    worker.kill()

        endless = {number for number in everyone if fate(number).cancelled == "while moving"}
        until(lambda: port.answered() >= len(everyone) - len(silent) - len(endless), 60)
        # A handler that has lost its lease is not told of a cancel, so these jobs get long leases and no faults.
        port.deploy("1h", "9s")
        for number in endless:
            port.approve(number)
        port.cancel_moving(endless)
        # However slow this run was, only the silent ones are late.
        port.deploy("1ms", "9s")
        until(lambda: port.answered() >= len(everyone), 60)
        replies = [(name, reply) for name in FIRMS for reply in c.drain("release/reply", client=name)[0]]
        escalated = [group["items"][0] for group in c.drain("release/escalated")[0]]
        pooled = [item["value"] for buffer in port.buffers() for item in buffer.get("items", [])]
        stories = [port.story(number) for number in everyone]
        due = sorted((firm(number), number) for number in everyone)
        checks = {
            "once": sorted((name, int(reply["visit"])) for name, reply in replies) == due,
            "status": all(reply["status"] in fate(int(reply["visit"])).right for _, reply in replies),
            "fit": all(fits(reply) for _, reply in replies if reply["status"] == "released"),
            # An approval that came just after its cancel is escalated too, without a request.
            "escalated": sorted(int(asked["visit"]) for asked in escalated if asked) == silent,
            "only the resources are left": sorted(pooled, key=str) == sorted(RESOURCES.values(), key=str),
            "history": all(story["ask"] == story["reply"] == 1 for story in stories),
            "survivors": all(worker.poll() is None for worker in workers),
            "handlers stop": until(lambda: "stopped" in said.read_text(), 30),
        }
    counts = json.dumps(Counter(reply["status"] for _, reply in replies))
    return all(checks.values()), f"{counts}; wrong: {[name for name, right in checks.items() if not right]}"


if __name__ == "__main__":
    run(case)
