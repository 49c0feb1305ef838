"""to_postgres.py PORT: inserts each item in the table `inbox` exactly once. PGHOST and its kin name the database."""

import sys

import psycopg
import tidelock

port = sys.argv[1]

with psycopg.connect(autocommit=True) as database, tidelock.connect() as cluster:
    # A copy that hangs in a transaction would otherwise keep its successor out.
    database.execute("SET idle_in_transaction_session_timeout = '5s'")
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
                    with database.transaction():
                        database.execute("INSERT INTO inbox (item) VALUES (%s)", [taken.item.data.decode()])
                except (UnicodeError, psycopg.DataError, psycopg.errors.StatementTooComplex):
                    database.execute("INSERT INTO unfit VALUES (%s, %s, %s)", [port, taken.seq, taken.item.data])
                    print(f"item {taken.seq} is not JSON, so it is in the table unfit", file=sys.stderr)
        reader.acknowledge(taken.seq)
