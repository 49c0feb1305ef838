# A failure never reached the end of a long chain of `Async` stages

This is about the ordered futures of 0.3.0, which [plain futures](../plain-futures.md) have replaced.

**Found by** an independent model tester of [the fix for shared handlers](joining-thread-runs-handler.md), which caused it (`faults/clients/async_chain_never_fails.py`). No release had it.

**How it showed.** With 1,000 or more `thenComposeAsync` links, an early failure left the last future open for ever.

**Cause.** A relay was completed by a handler, so each link added stack frames. The `StackOverflowError` went into a future that nobody read.

**Fix.** The JDK now links each relay itself, and passes failures down in a loop. Handlers that look at the error get it from the future, since a relay wraps it.

**Test.** `UnsharedFutureTest.aFailurePassesDownALongChainOfAsyncStages`.
