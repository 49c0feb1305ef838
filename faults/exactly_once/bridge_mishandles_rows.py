#!/usr/bin/env python3
"""examples/postgres carries each row and item exactly once. Run it under `pg_virtualenv -t`, as examples/check does.

--way bytes: items that are not JSON must neither stop to_postgres.py nor be lost.
--way ports: a second from_postgres.py, for another port, must not take the first one's rows.
--way behind: one whose database is older than its port must not drop rows as put already.
--way frozen: one that is frozen inside a transaction must not keep its successor out.
--way rejected: rows that are too large or too deep must stay, and hold back no others.
Without --way, all are tried."""

import base64
import os
import signal
import subprocess
import time

from harness import services
from harness.cluster import QUEUE, Cluster, Verdict, options, require, run, say, until

PSQL = "psql", "-qAt", "--set=ON_ERROR_STOP=1"


def sql(statement: str) -> list[str]:
    return subprocess.check_output([*PSQL, "-c", statement], text=True).splitlines()


def bridge(c: Cluster, way: str, port: str) -> subprocess.Popen[str]:
    return services.start(c, [services.python(), f"examples/postgres/{way}_postgres.py"], port)


def insert(first: int, last: int) -> None:
    sql(f"INSERT INTO outbox (item) SELECT to_json(n) FROM generate_series({first}, {last}) n")


def is_sent() -> bool:
    return not sql("SELECT 1 FROM outbox")


def with_bytes(c: Cluster, queue: str) -> bool:
    items = [b"1", b"\xff\x00", b"{torn", b"\x00", b"2"]
    for seq, item in enumerate(items, 1):
        value = {"valueBase64": base64.b64encode(item).decode()}
        c.call("put", {"port": f"{queue}/in", "client": "w", "seq": seq, **value}).check()
    reader = bridge(c, "to", f"{queue}/out")
    until(lambda: reader.poll() is not None or len(sql("SELECT 1 FROM inbox")) == 2, 60)
    if sql("SELECT item FROM inbox ORDER BY id") != ["1", "2"]:
        return False
    return sql("SELECT encode(item, 'hex') FROM unfit ORDER BY seq") == [item.hex() for item in items[1:-1]]


def with_ports(c: Cluster, queue: str) -> bool:
    c.deploy("other", QUEUE)
    insert(1, 1)
    first = bridge(c, "from", f"{queue}/in")
    require(until(is_sent, 60), "nothing was sent")
    first.kill()
    first.wait()
    insert(2, 5)
    second = bridge(c, "from", "other/in")
    until(lambda: second.poll() is not None or is_sent(), 60)
    bridge(c, "from", f"{queue}/in")
    until(is_sent, 60)
    return c.drain(f"{queue}/out")[0] == [1, 2, 3, 4, 5]


def from_behind(c: Cluster, queue: str) -> bool:
    c.call("put", {"port": f"{queue}/in", "client": "postgres", "seq": 1, "values": [1, 2]}).check()
    insert(3, 7)
    writer = bridge(c, "from", f"{queue}/in")
    until(lambda: writer.poll() is not None or is_sent(), 60)
    return sorted([*c.drain(f"{queue}/out")[0], *map(int, sql("SELECT item FROM outbox"))]) == [*range(1, 8)]


def after_frozen(c: Cluster, queue: str) -> bool:
    insert(1, 1)
    first = bridge(c, "from", f"{queue}/in")
    require(until(is_sent, 60), "nothing was sent")
    with subprocess.Popen(PSQL, stdin=subprocess.PIPE, text=True) as holder:
        print("BEGIN; LOCK outbox;", file=holder.stdin, flush=True)
        waiters = "SELECT 1 FROM pg_locks WHERE relation = 'outbox'::regclass AND NOT granted"
        require(until(lambda: sql(waiters), 60), "the bridge did not wait")
        first.send_signal(signal.SIGSTOP)
        time.sleep(0.2)
    insert(2, 5)
    bridge(c, "from", f"{queue}/in")
    until(is_sent, 60)
    return c.drain(f"{queue}/out")[0] == [1, 2, 3, 4, 5]


def with_rejected(c: Cluster, queue: str) -> bool:
    for number, item in enumerate(["to_json(repeat('x', 3000000))", "(repeat('[', 1001) || repeat(']', 1001))::json"]):
        insert(2 * number + 1, 2 * number + 2)
        sql(f"INSERT INTO outbox (item) VALUES ({item}), ({item})")
    insert(5, 6)
    writer = bridge(c, "from", f"{queue}/in")
    until(lambda: writer.poll() is not None or not sql("SELECT 1 FROM outbox WHERE refused IS NULL"), 60)
    return c.drain(f"{queue}/out")[0] == [*range(1, 7)] and len(sql("SELECT 1 FROM outbox")) == 4


WAYS = dict(bytes=with_bytes, ports=with_ports, behind=from_behind, frozen=after_frozen, rejected=with_rejected)


def case() -> Verdict:
    chosen = options(way=("all", *WAYS)).way
    wrong = []
    with Cluster(1) as c:
        for way in WAYS if chosen == "all" else [chosen]:
            say(way)
            os.environ["PGOPTIONS"] = f"-c search_path={way}"
            subprocess.check_call([*PSQL, "-c", f"CREATE SCHEMA {way}", "-f", "examples/postgres/tables.sql"])
            c.deploy(way, QUEUE)
            if not WAYS[way](c, way):
                wrong.append(way)
    return not wrong, f"the ways that went wrong: {wrong}"


if __name__ == "__main__":
    run(case)
