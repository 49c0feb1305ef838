#!/usr/bin/env python3
"""Each subscriber of a log gets every item once and in order, whatever befalls the servers (docs/language.md, Logs).

A writer puts items of 1 KB. One subscriber keeps up, one has a filter, and one lags until its items lie on disk.
Meanwhile the leader is killed, the connector is moved and changed, and all servers are killed.
A fourth subscriber then replays the log. With `--cut`, the input is on another shard than the log."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from harness.cluster import Cluster, Verdict, now, options, require, run, say

BODY = '(in, out) {{ sync(in, m) log<"{time}", 1000000>(m, out) }}'
CUT = '[{nodes: "in", site: a}, {nodes: "*", site: b}]'
BATCH = 50
PADDING = "x" * 1000


def batch(c: Cluster, method: str, body: dict[str, Any]) -> list[dict[str, Any]]:
    """Repeats a batch at any server until its first operations have their outcomes."""
    deadline = now() + 60
    for attempt in range(10**6):
        answer = c.call(method, {**body, "done": body["seq"] - 1, "timeoutMs": 300}, attempt % 3, wait=3)
        outcomes = answer.body.get("outcomes", [])
        known = next((n for n, each in enumerate(outcomes) if each["outcome"] == "unknown"), len(outcomes))
        if known:
            return list(outcomes[:known])
        require(now() < deadline, f"{body['client']} has no outcome: {answer}")
        time.sleep(0.05)
    return []


def write(c: Cluster, stopping: threading.Event) -> list[int]:
    """Item n is put as seq n. Returns those that were acknowledged."""
    acknowledged: list[int] = []
    seq = 1
    while not stopping.is_set() or (seq - 1) % BATCH:
        values = [{"n": n, "pad": PADDING} for n in range(seq, seq + BATCH - (seq - 1) % BATCH)]
        outcomes = batch(c, "put", {"port": "t/in", "client": "writer", "seq": seq, "values": values})
        acknowledged += [seq + n for n, each in enumerate(outcomes) if each["outcome"] == "completed"]
        seq += len(outcomes)
        time.sleep(0.02)
    return acknowledged


def read(c: Cluster, name: str, start: threading.Event, written: threading.Event) -> list[tuple[int, int, str]]:
    """Takes until a whole batch finds nothing after the last put."""
    start.wait()
    got: list[tuple[int, int, str]] = []
    seq, idle = 1, 0
    while idle <= BATCH:
        ended = written.is_set()
        for outcome in batch(c, "take", {"port": "t/out", "client": name, "seq": seq, "count": BATCH}):
            seq += 1
            item = outcome.get("value")
            idle = idle + 1 if ended and item is None else 0
            got += [(item["offset"], item["value"]["n"], item["at"])] if item else []
    return got


def disturb(c: Cluster, rules: str) -> None:
    for _ in range(2):
        time.sleep(2)
        c.interrupt("kill", c.leader("t", "out"), 0.5)
        c.await_health()
    if not rules:
        c.cli("move", "t", "--to", c.servers[c.others(c.leader("t"))[0]].id).check()
    c.try_deploy("t", BODY.format(time="2h"), "--yes", rules=rules).check()
    time.sleep(1)
    c.interrupt("all", 0, 0.5)
    c.await_health()
    time.sleep(1)


def case() -> Verdict:
    rules = CUT if options(cut=False).cut else ""
    at_once, stopping, written = threading.Event(), threading.Event(), threading.Event()
    at_once.set()
    with Cluster(heap="512m", faults=True) as c, ThreadPoolExecutor() as pool:
        c.deploy("t", BODY.format(time="1h"), rules)
        for name, where in ("live", ""), ("slow", ""), ("thirds", "value.n % 3 == 0"):
            c.call("seek", {"port": "t/out", "client": name, "to": "oldest", "where": where}).check()
        writer = pool.submit(write, c, stopping)
        starts = {"live": at_once, "thirds": at_once, "slow": written, "late": written}
        readers = {name: pool.submit(read, c, name, start, written) for name, start in starts.items()}
        try:
            disturb(c, rules)
            stopping.set()
            acknowledged = writer.result()
        finally:
            stopping.set()
            written.set()
        got = {name: reader.result() for name, reader in readers.items()}
        sealed = sum(c.metric("listed_chunks", server) for server in range(3))
    require(sealed > 0, "nothing went to disk")
    whole = got["live"]
    say({name: len(items) for name, items in got.items()})
    wrong = [name for name in ("slow", "late") if got[name] != whole]
    wrong += ["thirds"] * (got["thirds"] != [item for item in whole if item[1] % 3 == 0])
    wrong += ["live"] * ([item[:2] for item in whole] != list(enumerate(acknowledged)))
    wrong += ["the times"] * ([item[2] for item in whole] != sorted(item[2] for item in whole))
    return not wrong, f"of {len(acknowledged)} items and four subscribers, these are wrong: {wrong}"


if __name__ == "__main__":
    run(case)
