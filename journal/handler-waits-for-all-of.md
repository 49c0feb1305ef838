# A future's handler hangs on `allOf`

- **Found by** an independent model tester who tried to break [the first fix](future-waits-for-own-session.md): `faults/handler_waits_for_all_of.py`. It is open.
- **Cause.** `allOf` and `thenCompose` make futures that the library does not own, so it does not hear of the wait.
- **Failed attempt.** While answers queued, the library looked every 20 ms at whether their handler's thread was parked on a future. If so, it completed out of turn those that
  something foreign depended on. That ended the hang. But another independent model tester attached handlers by `anyOf(take, shutdown)`, each with a blocking put, and 76 of 200 items
  were handled out of order (`faults/relay_loses_order.py`). A parked thread does not say which future it waits for, so the two cannot be told apart.
- **Why it stays.** The attempt was undone. A hang shows at once, and `thenAcceptAsync` avoids it. A wrong order does not show.
