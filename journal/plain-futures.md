# Java's futures are plain futures

**The problem.** Release 0.3.0 promised that a session's handlers run one at a time, and also that they may wait for each other. That needs to know what a parked thread waits for.
It took 803 lines, which read `CompletableFuture`'s private fields through `Unsafe` and inspected the stack. Eleven pages here each mend one way of waiting.
Five ways still hung: a latch, a future of the handler's own, a lock, a late wait for a combination, and any combination on a JVM that denies `Unsafe`. No search can see through a latch.

**The decision.** Promise no order among handlers. Order is in `seq`, in callbacks, and in which future gets which item. No future is completed behind another's handler.

**The cost.** A handler that skips a `seq` at or below its last must now be chained. Unchained, it dropped 135 of 400 items (`chained_handlers_keep_order --unchained`), and chained none.

**Who completes them.** A task of a cached pool for each future moved a quarter as many items a second as 0.3.0. `HandlerPool` lets one thread work through a queue, with a spare that takes over when that is held up.

**Giving up.** The future is still a subclass, for one reason: the session must hear of a `cancel` or timeout before the future's handlers do, since one of them may take again.
A `whenComplete` of the library's own would run after them.

Futures now finish in any order, so a take could give its item back after a later take had shown its own, and the ledger would skip it. `Takers` therefore lets an item go back
only until a later one has been heard. After that, `cancel` completes the future with its item, and returns false.

**Tests.** `CallersTest`, `TakersTest`, and the scripts `handler_waits_for_all_of`, `handlers_wait_through_all_of_stage`, `joined_batch_under_lock` and `chained_handlers_keep_order`.
