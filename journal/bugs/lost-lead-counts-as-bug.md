# The catalog's loss of its lead counted as a bug

**Found by** the run of all fixed cases, once, in `returning_server_never_rejoins`. It would have failed `status --check`. No release had it.

**Cause.** An executor that is shut down refuses work a moment before it interrupts its threads. They took only the interrupt for a stop.

**Fix.** `Waiting.isStop` takes both, in the five places that asked.

**Test.** `WaitingTest`. No test makes the race itself.
