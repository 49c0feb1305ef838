"""to_postgres.py PORT: inserts each item in the table `inbox` exactly once. PGHOST and its kin name the database."""

import sys

import psycopg
import tidelock

import database

port = sys.argv[1]


def save(taken: tidelock.Outcome) -> None:
    """An outcome that was saved but not acknowledged comes again, with the same seq."""
    with database.transaction():
        advance = "UPDATE bridge SET seq = %(seq)s WHERE port = %(port)s AND seq < %(seq)s"
        if not isinstance(taken, tidelock.Completed):
            advance += " AND seq = %(seq)s - 1"  # A refusal may overtake items.
        is_new = database.execute(advance, {"seq": taken.seq, "port": port}).rowcount
        if is_new and isinstance(taken, tidelock.Completed):
            try:
                with database.connection.transaction():
                    item = database.storable(taken.item.data.decode())
                    database.execute("INSERT INTO inbox (item) VALUES (%s)", [item])
            except (UnicodeError, psycopg.DataError, psycopg.errors.StatementTooComplex):
                database.execute("INSERT INTO unfit VALUES (%s, %s, %s)", [port, taken.seq, taken.item.data])
                print(f"item {taken.seq} is not JSON, so it is in the table unfit", file=sys.stderr)


# It never closes its reader. That would have takes refused, and their numbers would look like items that were lost.
cluster = tidelock.connect()
reader = cluster.reader(port, "postgres")
if len(reader.partition_indexes) > 1:
    sys.exit(f"{port} has partitions, each with its own numbers: run a bridge for each, as {port.replace('/', '@0/')}")
done, next_seq = reader.done_at_open, reader.next_seq_at_open
with database.transaction():
    database.execute("INSERT INTO bridge (port) VALUES (%s) ON CONFLICT DO NOTHING", [port])
    [(saved,)] = database.execute("SELECT seq FROM bridge WHERE port = %s FOR UPDATE", [port])
if saved >= next_seq:
    sys.exit(f"the database is ahead of {port}, as after a restore: compare them, and correct bridge.seq")
if saved < done:
    lost = f"it lacks the takes {saved + 1} to {done}"
    sys.exit(f"the database is behind {port}, as after a restore: {lost}. To go on, set bridge.seq to {done}")

# An earlier run's takes may have been refused all the same. Those are saved here, before the reader releases them.
with cluster.reader(port, "postgres", starting_at=saved + 1, keep_outcomes=True) as earlier:
    for _ in range(saved + 1, next_seq):
        save(outcome := earlier.take())
        if isinstance(outcome, tidelock.Completed):
            earlier.acknowledge(outcome)

reader.take_ahead(64)
while True:
    save(taken := reader.take())
    if isinstance(taken, tidelock.Completed):
        reader.acknowledge(taken)
    elif taken.reason.startswith("the filter failed"):
        print(taken.reason, file=sys.stderr)
    else:
        sys.exit(f"a take was refused: {taken.reason}")
    reader.take_ahead(1)
