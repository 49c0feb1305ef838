# `minimalCompletionStage` ended a Java session's search for waits

This is about the ordered futures of 0.3.0, which [plain futures](../plain-futures.md) have replaced.

**Found by** an independent model tester of the clients (`faults/clients/minimal_stage_ends_search.py`).

**How it showed.** A future was handed on as a minimal stage, and a handler that waited for `allOf` of later futures hung.

**Cause.** `Waiters` asked every future that it met whether it was done, and a minimal stage throws at that.

**Fix.** Such a stage counts as not done. It has no links left once it is.

**Test.** `UnsharedFutureTest.aMinimalStageDoesNotHideAHandlersWait`.
