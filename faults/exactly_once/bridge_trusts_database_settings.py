#!/usr/bin/env python3
"""examples/postgres must carry each item exactly once, under settings that databases often have.
The script runs a PostgreSQL of its own, on a socket in its folder.

--way lazy-in: synchronous_commit is off, and the database crashes several times while to_postgres.py works.
--way lazy-out: the same for from_postgres.py, whose rows were committed durably.
--way latin1: the database's encoding is LATIN1, and the items are JSON with other characters.
--way ascii: its encoding is SQL_ASCII, which initdb picks in the C locale, and psycopg then gives text as bytes.
--way pooler: both programs go through PgBouncer in transaction mode.
--control keeps synchronous_commit on, uses UTF8, or pools by session."""

import json
import os
import random
import shutil
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from harness import services
from harness.cluster import QUEUE, Cluster, Verdict, background, options, run, say, until

ITEMS = 2500


def sql(statement: str) -> list[str]:
    words = ["psql", "-qAt", "--set=ON_ERROR_STOP=1", "-c", "SET synchronous_commit = on", "-c", statement]
    return subprocess.check_output(words, text=True, env=os.environ | {"PGCLIENTENCODING": "UTF8"}).splitlines()


class Database:
    def __init__(self, folder: Path, lazy: bool) -> None:
        self.folder, self._lazy = folder, lazy
        self._programs = max(Path("/usr/lib/postgresql").glob("*/bin/initdb")).parent
        self.user = "postgres" if os.geteuid() == 0 else None

    def command(self, program: str, *args: object) -> None:
        words = [str(word) for word in (self._programs / program, "-D", self.folder / "data", *args)]
        subprocess.run(words, user=self.user, cwd=self.folder, check=True, stdout=subprocess.DEVNULL)

    def start(self) -> None:
        settings = "-c synchronous_commit=off" if self._lazy else ""
        self.command("pg_ctl", "-w", "-l", self.folder / "log", "-o", f"-h '' -k {self.folder} {settings}", "start")

    def crash(self) -> None:
        self.command("pg_ctl", "-w", "-m", "immediate", "stop")


@contextmanager
def database(c: Cluster, encoding: str, lazy: bool) -> Iterator[Database]:
    (folder := c.root / "pg").mkdir()
    if os.geteuid() == 0:
        c.root.chmod(0o711)
        shutil.chown(folder, "postgres")
    made = Database(folder, lazy)
    made.command("initdb", "-U", "postgres", "-A", "trust", "-E", encoding, "--locale=C")
    for name in [name for name in os.environ if name.startswith("PG")]:
        del os.environ[name]
    os.environ.update(PGHOST=str(folder), PGUSER="postgres", PGDATABASE="postgres")
    made.start()
    try:
        sql(Path("examples/postgres/tables.sql").read_text())
        yield made
    finally:
        made.crash()


def bridge(c: Cluster, way: str, port: str) -> subprocess.Popen[str]:
    return services.start(c, [services.python(), f"examples/postgres/{way}_postgres.py"], port)


def last_words(child: subprocess.Popen[str]) -> str:
    assert child.stderr
    return "it runs on" if child.poll() is None else child.stderr.read().strip().rpartition("\n")[2][:200]


def crash_under(child: subprocess.Popen[str], pg: Database) -> None:
    pg.crash()
    child.kill()
    child.wait()
    pg.start()


def count(table: str) -> int:
    return int(sql(f"SELECT count(*) FROM {table}")[0])


def lazy_in(c: Cluster, pg: Database) -> Verdict:
    def feed() -> None:
        for seq in range(1, ITEMS + 1):
            c.put("q/in", "w", seq, seq, done=seq - 1).check()
            time.sleep(0.005)

    feeding = background(feed)
    while not feeding.done():
        child = bridge(c, "to", "q/out")
        time.sleep(1 + random.random())
        crash_under(child, pg)
    feeding.result()
    last = bridge(c, "to", "q/out")
    until(lambda: count("inbox") >= ITEMS, 60)
    there = len(sql("SELECT DISTINCT item::text FROM inbox"))
    return there == ITEMS, f"{there} of {ITEMS} items are in the inbox; the last bridge: {last_words(last)}"


def lazy_out(c: Cluster, pg: Database) -> Verdict:
    rows = 0
    for _ in range(8):
        child = bridge(c, "from", "q/in")
        time.sleep(1)
        sql(f"INSERT INTO outbox (item) SELECT to_json(n) FROM generate_series({rows + 1}, {rows + 20}) n")
        rows += 20
        until(lambda: not count("outbox"), 1, 0.01)
        crash_under(child, pg)
    last = bridge(c, "from", "q/in")
    until(lambda: not count("outbox"), 60)
    items = c.drain("q/out")[0]
    return items == [*range(1, rows + 1)], f"{len(items)} of {rows} rows arrived; the last bridge: {last_words(last)}"


def encoded(c: Cluster, _: Database) -> Verdict:
    texts = ['"plain"', '"Göteborg"', '"5 €"', '"上海"']
    for seq, text in enumerate(texts, 1):
        c.cli("put", "q/in", text, "--client", "w", "--seq", seq).check()
    c.deploy("r", QUEUE)
    if sql("SHOW server_encoding") == ["SQL_ASCII"]:
        # Such a database takes bytes that are no text. The row must stay, and hold back no other.
        sql("""INSERT INTO outbox (item) VALUES (E'"\\xff"')""")
    sql("INSERT INTO outbox (item) VALUES ('1'), ('\"Malmö\"')")
    into, out_of = bridge(c, "to", "q/out"), bridge(c, "from", "r/in")
    until(lambda: count("inbox") == len(texts) and not count("outbox WHERE refused IS NULL"), 30)
    stored = [json.loads(item) for item in sql("SELECT item FROM inbox ORDER BY id")]
    unfit, sent = len(sql("SELECT 1 FROM unfit")), c.drain("r/out")[0]
    say("to_postgres.py:", last_words(into), "\nfrom_postgres.py:", last_words(out_of))
    figure = f"the inbox has {stored}, with {unfit} unfit; rows sent: {sent}"
    return stored == [*map(json.loads, texts)] and sent == [1, "Malmö"], figure


def pooled(c: Cluster, pg: Database, mode: str) -> Verdict:
    users = c.file("users", '"postgres" ""\n')
    lines = ["[databases]", f"postgres = host={pg.folder}", "[pgbouncer]", f"unix_socket_dir = {pg.folder}"]
    lines += ["listen_port = 6432", "auth_type = trust", f"auth_file = {users}", f"pool_mode = {mode}"]
    words = ["/usr/sbin/pgbouncer", "-q", str(c.file("pool.ini", "\n".join(lines)))]
    c._children.append(subprocess.Popen(words, user=pg.user, text=True))
    time.sleep(1)
    sql(f"INSERT INTO outbox (item) SELECT to_json(n) FROM generate_series(1, {ITEMS}) n")
    os.environ["PGPORT"] = "6432"
    bridges = bridge(c, "from", "q/in"), bridge(c, "to", "q/out")
    until(lambda: count("inbox") == ITEMS or any(child.poll() is not None for child in bridges), 40)
    crossed = count("inbox")
    return crossed == ITEMS, f"{crossed} of {ITEMS} rows crossed; the bridges: {[*map(last_words, bridges)]}"


def case() -> Verdict:
    chosen = options(way=("lazy-in", "lazy-out", "latin1", "ascii", "pooler"), control=False)
    encoding = "UTF8" if chosen.control else {"latin1": "LATIN1", "ascii": "SQL_ASCII"}.get(chosen.way, "UTF8")
    lazy = chosen.way.startswith("lazy") and not chosen.control
    with Cluster(1, "400m") as c, database(c, encoding, lazy) as pg:
        c.deploy("q", QUEUE)
        if chosen.way == "pooler":
            return pooled(c, pg, "session" if chosen.control else "transaction")
        return {"lazy-in": lazy_in, "lazy-out": lazy_out}.get(chosen.way, encoded)(c, pg)


if __name__ == "__main__":
    run(case)
