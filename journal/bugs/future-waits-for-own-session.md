# A future's handler hung on its own session

This is about the ordered futures of 0.3.0, which [plain futures](../plain-futures.md) have replaced.

- **Found by** an independent model tester of the clients: `faults/clients/future_waits_for_own_session.py`. `saveDone().join()` in a handler of
  `takeAsync` never returned.
- **Cause.** One sequential executor completed all of a session's futures, and the handler was running on it.
- **Fix.** `saveDone` and `closeAsync` complete on the pool. A put's or take's future, or a stage of one, completes out of turn if a handler
  waits for it. A `ForkJoinPool` of one thread was considered, but its spare threads would have broken the order.
- **What it left.** [A wait for `allOf`](handler-waits-for-all-of.md).
- **Test.** `CallersTest.aHandlerMayWaitForItsOwnSession`.
