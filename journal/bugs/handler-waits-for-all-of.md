# A future's handler hung on `allOf`

**Since then:** [Plain futures](../plain-futures.md) have replaced these rules, and all cases of the script pass.

This is about the ordered futures of 0.3.0, which [plain futures](../plain-futures.md) have replaced.

- **Found by** an independent model tester who tried to break [the first fix](future-waits-for-own-session.md): `faults/clients/handler_waits_for_all_of.py`.
- **Cause.** `allOf` and `thenCompose` make futures that the library does not own, so it did not hear of the wait.
- **Failed attempt.** While answers queued, the library looked at whether their handler's thread was parked on a future. If so, it completed out of turn all that
  something foreign depended on. Another independent model tester attached handlers by `anyOf(take, shutdown)`, each with a blocking put, and 76 of 200 items
  were handled out of order (`faults/relay_loses_order.py`). A parked thread does not say which future it waits for.
- **Fix.** The futures do say it. `Waiters` follows the JDK's links from a queued answer to the threads that wait on it. Only an answer that [the latest handler](handlers-overlap.md)
  waits for goes out of turn, and such answers go one at a time, in order.
- **Cost.** The links are private, so it reads them with `sun.misc.Unsafe`. A JVM that denies that, or links futures otherwise, hangs as before, and reorders
  nothing. Such a wait takes 2 to 100 ms longer.
- **No way without them.** Take two handlers that each run `allOf(later).thenRun(next)`. One then joins that `allOf`, and the other a lookup. The first goes on only if `later` goes out of
  turn, and the second keeps the order only if it does not. On JDK 25 they looked alike in all that is public: `allOf` called neither `newIncompleteFuture` nor `toCompletableFuture`, and the
  number of dependants, the thread's state and stack, and the class of its blocker were the same. A timer would reorder items behind a slow lookup. So the hang on such a JVM stays
  open: `faults/clients/handler_waits_for_all_of.py --deny`.
- **Tests.** `CallersTest.aHandlerMayWaitForACombinationOfLaterFutures`, `onlyWhatAHandlerWaitsForGoesOutOfTurnAndThatInOrder` and `aHandlerThatWaitsForSomethingElseKeepsItsTurn`.
