# The first repeat ended the wait for the others

**Found by** an independent model tester of the clients. After a token expired, a `lossy` dropped the items for two of a reader's three HTTP takes.

**Cause.** Any request counted as the client's return, though only a stream names all its requests at once.

**Fix.** The note that a client is awaited has its last seq, and it is back when all up to that are.

**Tests.** `SentAwayTest`, `first_repeat_ends_wait_for_rest`.
