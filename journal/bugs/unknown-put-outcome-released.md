# An `Unknown` put's outcome was released unheard

- **Found by** an independent model tester of the clients: `faults/exactly_once/unknown_put_outcome_released.py`. A service that crashed before its
  `repeat` could never learn whether the put had happened.
- **Cause.** A put was released when it settled, whoever had heard of it.
- **Fix.** `Putters`, in all three clients, holds a named writer's `done` below each put whose last word has not reached a caller. The hold
  is apart from the window, which would otherwise have filled and hung a writer that never repeats.
- **Cost.** 65,536 puts after an `Unknown` one that was never repeated, `put` throws `TOO_MANY` and names it. Until then the cluster keeps
  those outcomes.
- **Test.** `test_an_unknown_put_is_kept_until_a_repeat_has_heard_it` in the conformance suite, and
  `CallersTest.aWriterSaysWhenAnUnknownPutHoldsItUp`.
