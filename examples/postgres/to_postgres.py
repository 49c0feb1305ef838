"""to_postgres.py PORT: inserts each item in the table `inbox` exactly once. PGHOST and its kin name the database."""

import sys

import psycopg
import tidelock

import database

port = sys.argv[1]

with tidelock.connect() as cluster:
    with database.transaction():
        database.execute("INSERT INTO bridge (port) VALUES (%s) ON CONFLICT DO NOTHING", [port])
        [(saved,)] = database.execute("SELECT seq FROM bridge WHERE port = %s", [port])
    reader = cluster.reader(port, "postgres")
    if saved >= reader.next_seq_at_open:
        sys.exit(f"the database is ahead of {port}, as after a restore: compare them, and correct bridge.seq")
    for taken in reader:
        # An item that was saved but not acknowledged comes again, with the same seq.
        with database.transaction():
            advance = "UPDATE bridge SET seq = %(seq)s WHERE port = %(port)s AND seq < %(seq)s"
            if database.execute(advance, {"seq": taken.seq, "port": port}).rowcount:
                try:
                    with database.connection.transaction():
                        item = database.storable(taken.item.data.decode())
                        database.execute("INSERT INTO inbox (item) VALUES (%s)", [item])
                except (UnicodeError, psycopg.DataError, psycopg.errors.StatementTooComplex):
                    database.execute("INSERT INTO unfit VALUES (%s, %s, %s)", [port, taken.seq, taken.item.data])
                    print(f"item {taken.seq} is not JSON, so it is in the table unfit", file=sys.stderr)
        reader.acknowledge(taken.seq)
