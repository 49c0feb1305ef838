# Held-back writers stopped every reader of large items

**Found by** an independent model tester of the clients (`faults/isolation/blocked_writers_starve_readers.py`).

**How it showed.** 80 writers waited with values of 1.1 MB. No reader on their server got an item over 64 KiB, not even their own.

**Cause.** Large responses waited while gRPC's buffers were three quarters full, and unread requests kept them so. Each stream that was shed
came back and filled its place.

**Fix.** Large responses have an `AnswerBudget` in which requests never count. The limit on all buffers stays.

**Cost.** Large responses may hold half of the buffers' limit, where they had three quarters. Each takes a lock.

**Test.** `AnswerBudgetTest`, and the script with both readers.
