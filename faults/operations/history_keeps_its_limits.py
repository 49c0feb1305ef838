#!/usr/bin/env python3
"""A history counts towards --max-bytes, at which puts wait while takes and workers' results go on.

It goes after its time, or with a trim. It outlives a new division into partitions and an undeploy.
If a shard cannot be asked, `history` exits with 3.
"""

import json
import time

from harness.cluster import Cluster, Json, Verdict, run, say, until

QUEUE = "(in, out) { fifo<1000>(in, out) }"
JOBS = '(in, result, work, done, failed) { jobs<"", "1h", 3, 1000>(in, work, result, done, failed) }'
PAD = "x" * 1000


def steps(cluster: Cluster, name: str) -> list[Json]:
    return list(json.loads(cluster.cli("history", name, "--json").check().out)["steps"])


def fill(cluster: Cluster, port: str) -> int:
    """Returns the seq of the first put that is refused."""
    return next(seq for seq in range(1, 200) if not cluster.put(port, "w", seq, PAD, timeoutMs=1000, done=seq - 1).ok)


def at_the_limit(cluster: Cluster) -> dict[str, bool]:
    cluster.try_deploy("tasks", JOBS, "--history", "1h", "--max-bytes", "50KiB").check()
    refused = fill(cluster, "tasks/in")
    why = cluster.cli("why", "tasks/in").out
    problems = cluster.call("status", {"connector": "tasks"}).body["connectors"][0]["problems"]
    finished = 0
    for seq in range(1, refused):
        job = cluster.take("tasks/work", "k", seq, timeoutMs=5000, done=seq - 1).check().value
        cluster.put("tasks/result", "k", seq, {"ticket": job["ticket"], "value": 1}, timeoutMs=5000, done=seq - 1)
        finished += cluster.take("tasks/done", "r", seq, timeoutMs=5000, done=seq - 1).ok
    recorded = len(steps(cluster, "tasks"))
    waits = not cluster.put("tasks/in", "w", refused + 1, PAD, timeoutMs=500).ok
    cluster.cli("history", "tasks", "--trim", "0s").check()
    return {
        "puts stop at the limit": 20 < refused < 30,
        "why and status say so": "history" in why and any("history" in problem for problem in problems),
        "the work is finished and recorded": finished == refused - 1 and recorded == 4 * finished,
        "the history alone keeps puts out": waits,
        "a trim lets them in": cluster.put("tasks/in", "w", refused + 2, PAD, timeoutMs=5000).ok,
    }


def across_a_cut(cluster: Cluster) -> dict[str, bool]:
    rules = "[{nodes: in, site: a}, {nodes: m, site: b}, {nodes: again, site: c}]"
    body = "(in, again) { sync(in, m) syncdrain(m, m) sync(again, m) }"
    cluster.try_deploy("cut", body, "--history", "1h", "--max-bytes", "20KiB", rules=rules).check()
    for seq in range(1, 25):
        cluster.put("cut/again", "w", seq, PAD, timeoutMs=1000)
    tries = iter(range(1, 1000))
    closed = until(lambda: not cluster.put("cut/in", "w", next(tries), 1, timeoutMs=1000).ok, 20)
    return {"a port on another shard closes too": closed}


def in_time(cluster: Cluster) -> dict[str, bool]:
    cluster.try_deploy("brief", QUEUE, "--history", "4s").check()
    began = time.monotonic()
    cluster.put("brief/in", "w", 1, 1).check()
    went = until(lambda: not cluster.call("history", {"connector": "brief"}).check().body["steps"], 60, 0.05)
    return {"a step goes after its time, and not before": went and time.monotonic() - began >= 4}


def through_changes(cluster: Cluster) -> dict[str, bool]:
    before: list[Json] = []
    kept = True
    for number, division in enumerate(["--partitions 3", "--partitions 2", ""]):
        cluster.try_deploy("split", QUEUE, "--history", "1h", *division.split(), "--yes").check()
        kept &= steps(cluster, "split") == before
        for client in range(6):
            cluster.cli("put", "split/in", client, "--client", f"w{number}-{client}").check()
        cluster.cli("take", "split/out", "--count", 6).check()
        before = steps(cluster, "split")
    cluster.try_deploy("split", QUEUE, "--history", "none", "--yes").check()
    cluster.cli("put", "split/in", 1).check()
    cluster.cli("undeploy", "split", "--force").check()
    outlives = steps(cluster, "split") == before
    cluster.cli("undeploy", "split", "--forget", "--force").check()
    return {
        "it outlives new divisions": kept and len(before) == 36,
        "and the end of recording, and an undeploy": outlives,
        "but not --forget": cluster.cli("history", "split").code == 2,
    }


def case() -> Verdict:
    with Cluster() as cluster:
        checks = at_the_limit(cluster) | across_a_cut(cluster) | in_time(cluster) | through_changes(cluster)
        cluster.stop(1, "kill")
        cluster.stop(2, "kill")
        checks["without its shard it exits with 3"] = cluster.cli("history", "tasks").code == 3
    say(checks)
    wrong = [claim for claim, holds in checks.items() if not holds]
    return not wrong, f"wrong: {wrong}"


run(case)
