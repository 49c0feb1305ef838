#!/usr/bin/env python3
"""examples/postgres carries rows from PostgreSQL through a queue and back, each exactly once. Its programs are killed,
or hang while others take over, and the servers are killed. Run it under `pg_virtualenv -t`, as examples/check does."""

import signal
import subprocess

from harness import services
from harness.cluster import QUEUE, Cluster, Verdict, options, require, run, until

FAULTS = "bridges", "kill", "hang", "bridges", "all", "hang", "bridges"


def sql(*arguments: str) -> list[int]:
    printed = subprocess.check_output(["psql", "-qAt", "--set=ON_ERROR_STOP=1", *arguments], text=True)
    return [int(line) for line in printed.split()]


def arrived() -> int:
    return sql("-c", "SELECT count(*) FROM inbox")[0]


def case() -> Verdict:
    rows = options(rows=2000).rows
    sql("-f", "examples/postgres/tables.sql")
    with Cluster(faults=True) as c:
        c.deploy("queue", QUEUE)

        def start() -> list[subprocess.Popen[str]]:
            ends = ("from", "in"), ("to", "out")
            return [
                services.start(c, [services.python(), f"examples/postgres/{way}_postgres.py"], f"queue/{port}")
                for way, port in ends
            ]

        bridges = start()
        for turn, fault in enumerate(FAULTS):
            numbers = f"generate_series({turn * rows}, {(turn + 1) * rows - 1})"
            insert = f"INSERT INTO outbox (item) SELECT to_json(n) FROM {numbers} n"
            goal = arrived() + 20
            sql("-c", f"BEGIN; {insert}; ROLLBACK", "-c", insert)
            require(until(lambda: arrived() >= goal, 60, 0.01), "the bridges carry nothing")
            if fault in ("kill", "all"):
                c.interrupt(fault, c.leader("queue"), 0)
                c.await_health()
                continue
            for bridge in (old := bridges):
                bridge.send_signal(signal.SIGSTOP if fault == "hang" else signal.SIGKILL)
            bridges = start()
            # A hung one may hold the lock on its row of `bridge`.
            goal = arrived() + 20
            until(lambda: arrived() >= goal, 1, 0.01)
            for bridge in old:
                bridge.send_signal(signal.SIGCONT)
        total = rows * len(FAULTS)
        until(lambda: arrived() >= total, 90)
        until(lambda: arrived() > total, 1)
    items = sql("-c", "SELECT item FROM inbox ORDER BY id")
    return items == list(range(total)), f"of {total} rows {len(items)} arrived, {len(set(items))} distinct"


if __name__ == "__main__":
    run(case)
