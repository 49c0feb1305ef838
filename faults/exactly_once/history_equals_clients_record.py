#!/usr/bin/env python3
"""The history that connectors record under faults equals their clients' own record, step for step.

So does that of a restored backup. `cut` has steps across three sites, `gate` has writers behind filters that drop half
of their items, and `queue` has partitions.
"""

import json
import time
from pathlib import Path

from harness.cluster import Cluster, Json, Verdict, finish, options, require, run, say

CONNECTORS = {
    "cut": "import reo.sync; import reo.fifo; cut(in, x, y, z) { sync(in, x) sync(in, y) fifo<1000>(in, z) }",
    "gate": """import reo.filter; import reo.sync;
        gate(a, b, out) { filter<"value.n > 1">(a, m) filter<"value.n > 1">(b, m) sync(m, out) }""",
    "queue": "import reo.fifo; queue(in, out) { fifo<1000>(in, out) }",
}
WORKLOAD = """
deploy:
  - name: cut
    connector: cut.treo
    history: 1h
    historyKey: id
    placement: [{nodes: in, site: a}, {nodes: x, site: b}, {nodes: y, site: c}]
  - name: gate
    connector: gate.treo
    history: 1h
    placement: [{nodes: a, site: a}, {nodes: b, site: a}, {nodes: m, site: a}, {nodes: out, site: b}]
  - {name: queue, connector: queue.treo, history: 1h, historyKey: id, partitions: 3, key: key}
load:
  - {put: cut/in, share: 0.4, clients: 2, bytes: 700}
  - {put: gate/a, share: 0.15, bytes: 100, fields: {n: [1, 2]}}
  - {put: gate/b, share: 0.15, bytes: 100, fields: {n: [1, 2]}}
  - {put: queue/in, share: 0.3, keys: 50, bytes: 700}
  - {take: cut/x}
  - {take: cut/y, clients: 2}
  - {take: cut/z}
  - {take: gate/out}
  - {take: queue/out}
"""
Operations = dict[tuple[str, str, int], tuple[str, str, object]]


def read(cluster: Cluster, *words: str) -> list[Json]:
    steps = list(json.loads(cluster.cli("history", *words, "--json").check().out)["steps"])
    require([step["at"] for step in steps] == sorted(step["at"] for step in steps), "the time goes back")
    return steps


def recorded(cluster: Cluster) -> tuple[list[Json], Operations]:
    steps = [step for name in CONNECTORS for step in read(cluster, name)]
    return steps, {
        (each["port"], each["client"], each["seq"]): (each["op"], step["step"], each["value"])
        for step in steps
        for each in step["operations"]
    }


def of_clients(file: Path) -> Operations:
    calls = [json.loads(line) for line in file.read_text().splitlines()]
    return {
        (call["port"], call["client"], call["seq"]): (call["op"], call["step"], call["value"])
        for call in calls
        if call.get("outcome") == "completed"
    }


def disturb(cluster: Cluster) -> None:
    time.sleep(2)
    cluster.interrupt("kill", cluster.leader("cut", "in"), 1)
    cluster.await_health()
    cluster.cli("move", "queue@0", "--to", cluster.servers[cluster.others(cluster.leader("queue@0"))[0]].id).check()
    cluster.interrupt("pause", cluster.leader("gate", "a"), 2)
    rules = cluster.file("rules.yaml", "[{nodes: in, site: c}, {nodes: x, site: c}, {nodes: y, site: a}]")
    history = "--history", "2h", "--history-key", "id"
    cluster.cli("deploy", cluster.root / "cut.treo", "--placement", rules, *history, "--yes").check()
    cluster.interrupt("all", 0, 0)


def case() -> Verdict:
    chosen = options(rate=2000, seconds=30)
    with Cluster(faults=True) as cluster:
        for name, text in CONNECTORS.items():
            cluster.file(f"{name}.treo", text)
        calls = cluster.root / "calls.jsonl"
        timing = "--rate", chosen.rate, "--warmup", "0s", "--duration", f"{chosen.seconds}s"
        bench = cluster.start("bench", cluster.file("load.yaml", WORKLOAD), *timing, "--history", calls)
        while cluster.metric("connector_puts", 0) == 0:
            require(bench.poll() is None, "the load did not begin")
            time.sleep(0.2)
        disturb(cluster)
        say("the load", "has ended" if bench.poll() is not None else "goes on")
        finish(bench).check()
        steps, operations = recorded(cluster)
        expected = of_clients(calls)
        differing = [name for name in expected.keys() | operations.keys() if expected.get(name) != operations.get(name)]
        say("the first that differ:", [(name, expected.get(name), operations.get(name)) for name in differing[:2]])
        doubled = sum(len(step["operations"]) for step in steps) - len(operations)
        split = len(steps) - len({step["step"] for step in steps})
        key = steps[len(steps) // 10]["operations"][0]["value"]["id"]
        by_key = read(cluster, "cut", "--key", key) == [s for s in steps if s["operations"][0]["value"]["id"] == key]
        cluster.cli("backup", cluster.root / "backup").check()
        with Cluster() as other:
            other.cli("restore", cluster.root / "backup").check()
            restored = recorded(other)[0] == steps
    right = not differing and not doubled and not split and by_key and restored
    return right, (
        f"{len(steps):,} steps with {len(operations):,} operations: {len(differing)} differ from the clients' record,"
        f" {doubled} are doubled, {split} steps are split; found by key: {by_key}; restored: {restored}"
    )


run(case)
