"""from_postgres.py PORT: puts each row of the table `outbox` exactly once. PGHOST and its kin name the database."""

import sys
import time
from collections.abc import Iterator

import tidelock

import database

# Ids have gaps and commit out of order, so each row gets a seq of its own. That is saved before the row is put.
NUMBER = """
    WITH fresh AS (
        SELECT id, row_number() OVER (ORDER BY id) AS n FROM outbox
        WHERE seq IS NULL AND refused IS NULL ORDER BY id LIMIT 100)
    UPDATE outbox SET seq = %s + n FROM fresh WHERE outbox.id = fresh.id"""
ITEM = f"convert_to(item::text, '{database.AS_UTF8}')"
DUE = f"SELECT {ITEM} FROM outbox WHERE seq BETWEEN %s AND %s ORDER BY seq"
SET_ASIDE = f"UPDATE outbox SET seq = NULL, refused = %s WHERE seq = %s AND {ITEM} = %s"

port = sys.argv[1]
out_of_step = f"the outbox and {port} are out of step: another bridge has taken over, or one side was restored"
cluster = tidelock.connect()
cluster.writer(port, "postgres", keep_outcomes=True).close()  # A mistyped port must not get the outbox.
with database.transaction():
    database.execute("INSERT INTO outbox_port (port) VALUES (%s) ON CONFLICT DO NOTHING", [port])
    [(owner,)] = database.execute("SELECT port FROM outbox_port")
    if owner != port:
        sys.exit(f"this outbox is for {owner}: give {port} tables of its own, in another schema")
    database.execute("INSERT INTO bridge (port) VALUES (%s) ON CONFLICT DO NOTHING", [port])
# It sets no timeout, since that would have a put refused.
writer = cluster.writer(port, "postgres")
outcomes: list[tidelock.Outcome] = [*writer.kept_outcomes()]


def put_all(items: list[bytes]) -> Iterator[tidelock.Outcome]:
    """Raises at the first item that fails, after the outcomes of those before it."""
    puts = []
    try:
        for item in items:
            puts.append(writer.submit(tidelock.Payload(item)))
    finally:
        yield from (put.result() for put in puts)


def set_aside(seq: int, item: bytes, reason: str) -> None:
    """No put passes a rejected one, so the rows behind it can be numbered afresh."""
    with database.transaction():
        database.execute("SELECT FROM bridge WHERE port = %s FOR UPDATE", [port])
        if database.execute(SET_ASIDE, [database.storable(reason), seq, item]).rowcount == 0:
            sys.exit(out_of_step)
        database.execute("UPDATE outbox SET seq = NULL WHERE seq > %s", [seq])
        database.execute("UPDATE bridge SET seq = %s WHERE port = %s", [seq - 1, port])


while True:
    with database.transaction():
        [(last,)] = database.execute("SELECT seq FROM bridge WHERE port = %s FOR UPDATE", [port])
        if writer.next_seq > last + 1:
            sys.exit(out_of_step)
        last += database.execute(NUMBER, [last]).rowcount
        database.execute("UPDATE bridge SET seq = %s WHERE port = %s", [last, port])
        for outcome in outcomes:
            if isinstance(outcome, tidelock.Refused):
                reason = database.storable(outcome.reason)
                database.execute("UPDATE outbox SET refused = %s WHERE seq = %s", [reason, outcome.seq])
        settled = [outcome.seq for outcome in outcomes]
        database.execute("DELETE FROM outbox WHERE seq = ANY(%s) AND refused IS NULL", [settled])
        due = list(database.execute(DUE, [writer.next_seq, last]))
    if writer.next_seq + len(due) != last + 1:
        sys.exit(out_of_step)
    first, items, outcomes = writer.next_seq, [item for (item,) in due], []
    try:
        for outcome in put_all(items):
            outcomes.append(outcome)
    except tidelock.TidelockError as error:
        if error.code not in (tidelock.Code.TOO_LARGE, tidelock.Code.BAD_REQUEST):
            raise
        set_aside(first + len(outcomes), items[len(outcomes)], error.message)
        writer = cluster.writer(port, "postgres")
    if not due:
        time.sleep(0.1)
