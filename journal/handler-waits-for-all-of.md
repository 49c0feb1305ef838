# A future's handler hung on `allOf`

- **Found by** an independent model tester who tried to break [the first fix](future-waits-for-own-session.md): `faults/handler_waits_for_all_of.py`.
- **Cause.** `allOf` and `thenCompose` make futures that the library does not own, so it did not hear of the wait.
- **Fix.** While answers queue, the library looks every 20 ms at whether their handler's thread is parked on a future. If so, it completes those that something
  foreign depends on, if they have no handlers of their own or the waiting handler asked for them.
- **Wrong guess.** Passing the turn on whenever a handler waits for a future. A relay that joins its put at another port would then handle items out of order.
- **What stays.** A handler that waits for a combination of other handlers, which were attached outside it. It asks for them to run both after it and before its end,
  and cannot be told from a relay whose caller waits for `allOf`. Order wins.
- **Cost.** A queue entry for each future. Such a wait takes up to 20 ms longer.
- **Test.** `CallersTest.aHandlerMayWaitForACombinationOfLaterFutures` and `aHandlerThatWaitsForSomethingElseKeepsItsTurn`.
