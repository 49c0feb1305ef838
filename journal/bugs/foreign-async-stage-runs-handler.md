# Another future's Async stage ran a Java future's handler

This is about the ordered futures of 0.3.0, which [plain futures](../plain-futures.md) have replaced.

**Found by** an independent model tester of [the relays for Java futures](joining-thread-runs-handler.md) (`faults/foreign_async_stage_runs_handler.py`). Release 0.2.0 has it too.

**How it showed.** Each take had the documented ledger as its handler, and was also the argument of `thenCombineAsync` on a future of the application's. 34 to 36 of 600 items were acknowledged and never stored.

**Cause.** The JDK links such a stage to its argument directly, past the relays. The pool's thread that ran the stage then went on to the argument's handlers, beside those of the next future.

**Fix.** The JDK first calls the argument's `toCompletableFuture`. That now gives a relay if the stack shows that an `Async` method of `CompletableFuture` is the caller. Python and TypeScript run a future's handlers on one thread.

**Mended after another independent model tester's attempt** (`faults/async_stage_on_done_future_runs_handler.py`). At first a future that was done gave no relay. But its later handlers may be waiting for an
earlier one, and up to 254 of 600 items were lost that way.

**Cost.** Each `toCompletableFuture` looks at a few frames of the stack. That includes each `Async` handler, but no plain one.

**Tests.** `UnsharedFutureTest.handlersRunInOrderBeside` with `foreign` and `foreign when done`, and `anotherFuturesAsyncStagesShareOneRelay`, fail without the fix. The script passed in three runs of three.

| Set aside | Why |
|---|---|
| Give every caller a relay. | Programs cancel what `toCompletableFuture` returns, and its documentation promises the future itself. |
| Let the turn wait for each handler's stage. | The stage of `thenCompose` outlasts its handler. |

**Area:** clients
