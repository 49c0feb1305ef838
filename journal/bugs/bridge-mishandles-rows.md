# The bridge to PostgreSQL mishandles rows

An independent model tester of the clients suspected the first three from reading. `bridge_mishandles_rows` showed those and a fourth, and `examples/check` runs it.

| It showed as | Cause | Fix |
|---|---|---|
| `to_postgres.py` died at every start. | An item that is not JSON could be neither inserted nor acknowledged. | It goes to the table `unfit`, in the same transaction. |
| A bridge for another port took the rows. | Nothing said whose the outbox is. | `outbox_port` does, and any other bridge refuses to start. |
| A frozen bridge kept its successor out. | It held the lock on its row. | PostgreSQL ends a transaction that has been idle for 5 s. |
| With a database older than its port, new rows were deleted unsent. | They got numbers that the port had used, and only then were the two compared. | They are compared first. |
