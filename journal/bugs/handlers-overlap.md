# A Java session's handlers ran at once

This is about the ordered futures of 0.3.0, which [plain futures](../plain-futures.md) have replaced.

**Found by** an independent model tester who tried to break [the fix for `allOf`](handler-waits-for-all-of.md), which had caused it (`faults/handlers_overlap.py`).

**How it showed.** A handler waited for `allOf` of a batch, whose handlers each waited for a lookup. Up to 45 ran at once, and 76 of 200 items went on out of order.

**Cause.** An answer went out of turn if any handler of any session waited for it. But that handler was only waiting for the running one to end.

**Fix.** Only the wait of the session's latest handler counts. The search also no longer starts when the last handler has just ended, which could print the
JVM's warning about `Unsafe`.

**What it left.** [Waits between two sessions](handlers-of-two-sessions.md).

**Test.** `CallersTest.soDoesOneOfABatchThatAnotherHandlerWaitsFor`, within one session and across two.

**Area:** clients
