# A handler that joined a batch of its session's futures made their handlers run at once

This is about the ordered futures of 0.3.0, which [plain futures](../plain-futures.md) have replaced.

**Found by** an independent model tester of the clients (`faults/joined_batch_overlaps.py`). With 0.2.0 the same program never ends.

**How it showed.** Nine or ten handlers ran at once, and the documented ledger missed 18 to 22 of 50 acknowledged items.

**Cause.** A joined future was completed out of turn as soon as its answer came. The joiner woke before that future's handler had ended, and joined the next. The search for combinations [already waited](handlers-overlap.md).

**Fix.** `Completions.take`. A joined future goes at once only if the joiner is the session's latest handler. Otherwise the search finds it when the later handler has ended, or waits for the joiner.

An independent model tester found that a few such joins then waited 100 ms for the search, so a join that must wait now asks for one. That tester also found [a hang](joined-batch-under-lock.md).

**Test.** `UnsharedFutureTest.alsoIfAHandlerJoinsThemOneAfterAnother`.

**Area:** clients
