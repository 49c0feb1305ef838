# An opening that was given up ended the session of its retry

**Found by** an independent model tester of the clients, in Java and Python (`faults/clients/interrupted_open_ends_retry.py`). The developer of the fix showed it with `readerAsync(…).orTimeout` and in TypeScript.

**How it showed.** During an outage a service gave up opening a name, and opened it again. When the server returned, about half of the retries ended with `SUPERSEDED`.

**Cause.** The first opening went on looking for a server, and could reach it last.

**Fix.** An opening of a durable name first ends that name's unfinished openings on its connection, in all three clients. That covers what a library cannot see, such as a lost `Promise.race`.
Java and Python also close a session whose opening was interrupted, or whose future ended without it, so the retry may use another connection.

**Cost.** Of two openings of a name at once on one connection, the earlier may fail itself, where its first call used to.

**Tests.** `SessionTest.anOpeningEndsTheUnfinishedOpeningsOfItsNameAndNoOthers` and `anOpeningThatWasGivenUpDoesNotGoOn`, their like in Python's `test_local.py`, and TypeScript's `opening.test.ts`.
