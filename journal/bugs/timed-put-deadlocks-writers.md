# One timed put among pipelined ones deadlocked its writer

**Found by** an independent model tester of the clients (`faults/progress/timed_put_deadlocks_writers.py`).

**How it showed.** Three writers each sent a put, a timed put and 25 of 1 MB. When their readers came, none of the large ones moved.

**Cause.** The timed put ended as `unknown`, which left a gap. The puts behind it filled the server's budget, so the stream with the repeat
was not read. A put that was rejected with 429 left the same gap.

**Fix.** A stream is held back only while it has its client's next put. Otherwise it is read on, and the shard's limit on waiting requests
bounds what that takes.

**Cost.** Puts behind a gap may be rejected with 429 and sent again.

A `cancel` or `done` that lies behind unread puts on a held-back stream [has a fix of its own](cancel-waits-behind-puts.md).

**Test.** `WaitingPutsTest.aStreamIsReadWhileItsNextPutIsMissing`.
