# Java's futures are plain futures

**The problem.** Release 0.3.0 promised that a session's handlers run one at a time, and also that they may wait for each other. That needs to know what a parked thread waits for.
It took 803 lines, which read `CompletableFuture`'s private fields through `Unsafe` and inspected the stack. Eleven pages here each mend one way of waiting.
Five ways still hung: a latch, a future of the handler's own, a lock, a late wait for a combination, and any combination on a JVM that denies `Unsafe`. No search can see through a latch.

**The decision.** Promise no order among handlers. Order is in `seq`, in callbacks, and in which future gets which item. No future is completed behind another's handler.

**The cost.** A handler that skips a `seq` at or below its last must now be chained. Unchained, it dropped 135 of 400 items (`chained_handlers_keep_order --unchained`), and chained none.

**Bringing the order back was tried, and failed.** A named reader completed its futures in turn, and passed a handler that had stood for a second.

| | Plain futures | In turn |
|---|--:|--:|
| Items of 400 that the unchained ledger dropped | 203 | 0 |
| The same, if each future also has an async stage, whose thread may run the handler | not run | 32 |
| The same, if one handler takes 1.5 s | not run | 1 |
| 100 handlers that each block for 200 ms | 0.4 s | 20 s |

The loss became rare instead of plain, and programs that rely on 0.4.0's handlers running at once became 50 times slower.
No patience serves both: a handler that is parked on a latch may await its database, and must not be passed, or a later handler, and must be.

**Who completes them.** One process kept 8,192 `putAsync` and as many `takeAsync` calls of 100 bytes outstanding, each with a short handler, through a queue on one server.
Both shared four cores of a busy machine. Each run is the median of five rounds.

| Design | Items a second, in thousands: median (range) | Runs | Most threads |
|---|--:|--:|--:|
| 0.3.0, in order | 261 (224 to 308) | 9 | 14 |
| A task of a cached pool for each future | 75 (60 to 82) | 3 | 208 |
| **`HandlerPool`**: threads work through one queue, and a spare is on its way while that has tasks | 258 (248 to 301) | 8 | 79 |
| The same, but the spare joins only once the queue has stood for 0.1 ms | 239 (232 to 242) | 3 | 37 |

A ninth run of `HandlerPool` gave 183 beside a build, and is left out. With 64 calls outstanding it moved 26,000 to 30,000 items a second, and 0.3.0 18,000 to 30,000.
The last row came of a wrong guess, that the threads lost time to the session's lock.

**Giving up.** The future is still a subclass, for one reason: the session must hear of a `cancel` or timeout before the future's handlers do, since one of them may take again.
A `whenComplete` of the library's own would run after them.

Futures now finish in any order, so a take could give its item back after a later take had shown its own, and the ledger would skip it. `Takers` therefore lets an item go back
only until a later one has been heard. After that, `cancel` completes the future with its item, and returns false.

**Tests.** `CallersTest`, `TakersTest`, and the scripts `handler_waits_for_all_of`, `handlers_wait_through_all_of_stage`, `joined_batch_under_lock` and `chained_handlers_keep_order`.
