# Upkeep ended the second that a library has after a proxy's reset

**Found by** an independent model tester of the clients.

**How it showed.** A proxy ended a waiting reader's connection. Then the leader was stopped as planned, or a buffer was purged. A `lossy` lost the next item, though the reader was back after 0.6 s.

**Cause.** The withdrawal was logged, but [the wait](proxy-reset-loses-item.md) was only in memory, so that a dead client would not cost the next leader a lease.

**Fix.** The record of the withdrawal has a note of a new kind, `REDIALLING`. Whoever opens the port next waits a second, also after a crash. Release 0.4.0 keeps the note and ignores it.

**Tests.** `proxy_reset_loses_item --way purge` and `--way stop`, and `SentAwayTest.aReaderHasASecondToRepeatAnErasedTake`. Without the fix, `--way stop` fails only if the handover beats the reader.

**Since 0.6.0** there is no such wait. The requests [stay](../stay-and-receipts.md) (`StayTest.aTakeStaysThroughAResetAndUpkeep`).
