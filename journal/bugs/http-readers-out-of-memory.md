# One put to many HTTP readers killed their server

**Found by** an independent model tester of the limits (`faults/isolation/http_readers_out_of_memory.py`).

**How it showed.** 1,000 takes waited at a replicator, and one put of 2 MB reached them all.

**Cause.** Each answer copied the item several times, all before any was written. Through another server, the leader also queued a copy for each.

**Fix.** An answer over 16 KiB needs room in an `AnswerBudget` before it is made, and is written in pieces. A leader withholds outcomes that
the asking server has no room for. They are kept, so that server reserves room and repeats the request. A write that fails now closes its connection.

**Cost.** A take of over 16 KiB through a server that does not lead its port takes a second round trip to the leader. The messages between
servers for single requests have changed. A take that finds no room within its timeout is `unknown`.

**Test.** `HttpPoolsTest`, `AnswerBudgetTest`.
