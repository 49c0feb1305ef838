# A thread that joined a Java future ran its handler, beside the next one

This is about the ordered futures of 0.3.0, which [plain futures](../plain-futures.md) have replaced.

**Found by** an independent model tester of the clients (`faults/joining_thread_runs_handler.py`). Release 0.2.0 has it too.

**How it showed.** A reader attached the documented ledger to a batch of `takeAsync` futures, and joined them on its main thread. 24 to 58 of 400 items were acknowledged and never stored.
A second handler through `thenRunAsync` did the same without any join.

**Cause.** The JDK lets a thread that has waited for a future, or has run one of its `Async` handlers, run the handlers that are left. The library's thread then found none, ended the turn and completed the next future.
Handlers that waited for each other could hang for the same reason, since they ran on a thread that the library did not know of.

**Fix.** `UnsharedFuture`. Waiting threads and `Async` handlers get a relay each, and never touch the future's own handlers. Python and TypeScript run a future's handlers on one thread, and needed no change.

**Set aside.** One relay for all waiters would wake them only after handlers that were attached later, and such a handler may wait for them. Letting the turn last until the handlers end would have left them on unknown threads.

**Mended after a second independent model tester's attempt.** [Long chains](async-chain-never-fails.md). And the `…EitherAsync` forms left a relay on the future that lost, so they now share one (`norDoesAnAsyncStageThatAnotherFutureHasWon`). It also found [a way round the relays](foreign-async-stage-runs-handler.md).

**Cost.** A wait that blocks, and an `Async` handler, each make a few more small objects.

**Test.** `UnsharedFutureTest.handlersRunInOrderBeside`.

**Area:** clients
