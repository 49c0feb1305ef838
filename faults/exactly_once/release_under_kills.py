#!/usr/bin/env python3
"""examples/release, while its workers and the servers are killed. Each container leaves exactly once, by the right
port, and every berth, crane and truck is free at the end."""

import json
import random
from collections.abc import Iterable

from harness import services
from harness.cluster import Cluster, Json, Verdict, options, require, run, until

KINDS = "berth", "crane", "truck"
POOL = 12


def case() -> Verdict:
    args = options(rounds=3, containers=100)
    everyone = range(args.rounds * args.containers)
    silent, heavy = set(everyone[3::20]), set(everyone[7::20])

    with Cluster(faults=True) as c:

        def put(port: str, values: Iterable[object]) -> None:
            for value in values:
                seqs[port] = seq = seqs.get(port, 0) + 1
                require(until(lambda: c.put(f"release/{port}", "desk", seq, value, done=seq - 1).ok, 60), "no put")

        def buffers() -> dict[str, Json]:
            found = c.call("inspect", {"connector": "release", "limit": 100}).body.get("buffers", [])
            return {buffer["name"].partition("->")[2]: buffer for buffer in found}

        def held(port: str) -> int:
            return int(buffers().get(port, {}).get("fill", 0))

        def deploy(deadline: str) -> None:
            params = "--param", f"deadline={deadline}", "--param", "lease=1s"
            c.cli("deploy", "examples/release/release.treo", *params, "--yes").check()

        seqs: dict[str, int] = {}
        deploy("1h")
        for kind in KINDS:
            put(kind, (f"{kind} {number}" for number in range(POOL)))
        mover = [services.python(), "examples/release/mover.py"]
        for turn in range(args.rounds):
            batch = everyone[turn * args.containers :][: args.containers]
            approvals = [("carrier", n) for n in batch] + [("customs", n) for n in batch if n not in silent]
            for port, number in random.Random(turn).sample(approvals, len(approvals)):
                put(port, [{"container": number, "tonnes": 40 if number in heavy else 20}])
            goal = held("released") + POOL
            workers = [services.start(c, mover) for _ in range(3)]
            require(until(lambda: held("released") >= goal, 60, 0.02), "the workers did not work")
            workers.pop().kill()
            c.interrupt("kill" if turn else "all", c.leader("release"), 0)
            c.await_health()
            if turn + 1 < args.rounds:
                for worker in workers:
                    worker.kill()

        expected = {"released": set(everyone) - silent - heavy, "failed": heavy, "escalated": silent}
        until(lambda: held("released") + held("failed") >= len(everyone) - len(silent), 60)
        # However slow this run was, only the silent ones are late.
        deploy("1ms")
        left = {port: c.drain(f"release/{port}")[0] for port in expected}
        checks = {
            port: sorted(end["job"]["container"] if "job" in end else end["key"] for end in left[port]) == sorted(due)
            for port, due in expected.items()
        }
        checks["results"] = all(end["value"] == f"on {end['job']['truck']}" for end in left["released"])
        checks["survivors"] = all(worker.poll() is None for worker in workers)
        for index, kind in enumerate(KINDS, 1):
            free = [item["value"] for item in buffers()[f"free[{index}]"]["items"]]
            checks[kind] = sorted(free) == sorted(f"{kind} {number}" for number in range(POOL))
    counts = json.dumps({port: len(items) for port, items in left.items()})
    return all(checks.values()), f"{counts}; wrong: {[name for name, right in checks.items() if not right]}"


if __name__ == "__main__":
    run(case)
