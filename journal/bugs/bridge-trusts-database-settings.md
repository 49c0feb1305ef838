# The bridge to PostgreSQL lost items under common database settings

**Found by** an independent model tester of 0.5.0 (`faults/exactly_once/bridge_trusts_database_settings.py`, five ways).

| It showed as | Cause | Fix |
|---|---|---|
| With `synchronous_commit = off`, a crash of the database lost items silently, in both directions. | The bridge acknowledged an item, or put a numbered row, after a commit that was not on disk. | Each transaction sets `synchronous_commit` for itself. |
| Behind PgBouncer in transaction mode, both programs died. | Prepared statements and `SET` live in a session, which the pooler shares. | Nothing is prepared, and settings are `LOCAL`. |
| With LATIN1 or SQL_ASCII, good JSON went to `unfit`, or the programs died. | The connection took the database's encoding. | It is UTF-8. Characters that the database may lack are stored as JSON escapes, and rows are read as bytes. |

All three relied on something that they had not set. `database.py` is now the only place that opens a connection or a transaction.

**Not chosen.** Refusing a database with `fsync = off`, which a transaction cannot set. Such a database can lose any table in a power cut, and some hosted ones
have it off because their storage lies elsewhere. The manual treats it like a restored database.
