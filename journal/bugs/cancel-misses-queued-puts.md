# `cancel` missed puts that waited for room

- **Found by** an independent model tester of the clients: `faults/clients/cancel_misses_queued_puts.py`. Of 40 cancelled puts in Python and
  TypeScript, 6 happened later.
- **Cause.** `cancel` looked only at the window. Java had the same fault for threads that were blocked for room.
- **Fix.** Every call that waits for room is refused, with `seq` 0.
- **Cost.** None.
- **Test.** `test_cancel_reaches_a_put_that_waits_for_room` in the conformance suite.
