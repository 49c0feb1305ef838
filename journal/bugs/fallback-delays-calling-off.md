# An opening that had timed out went on while its fallback ran

**Found by** an independent model tester of the clients (`faults/clients/fallback_delays_calling_off.py`). It is a gap in [an earlier fix](interrupted-open-ends-retry.md), and 0.2.0 has it too.

**How it showed.** During an outage, `readerAsync().orTimeout().exceptionally(…)` opened the name on a new connection. 3 to 6 of 8 such readers got `SUPERSEDED`.

**Cause.** The library closed the first opening in a handler of its own. A future runs its newest handler first, so the application's ran before it.

**Fix.** The Java client's `Opening` closes the session before it lets anyone else complete the future.

**Test.** `SessionTest.itIsCalledOffBeforeItsHandlersRun`.
