# A Java opening that was called off erased the next attempt

**Found by** an independent model tester of [the fixes for unused names](idle-names-fill-port.md) (`faults/clients/called_off_opening_erases_retry.py`, written again from the find's name, since its notes were lost).

**How it showed.** A program cancelled `writerAsync` at about the moment of its answer, and opened a writer under the same throwaway name. 37 of 171 such writers then failed a put.

**Cause.** A session erased nothing if it was closed before it heard `opened`. But the answer takes another thread's turn to reach the caller. A cancel in between closed the session as if the
caller had had it, which erases a throwaway name. The server holds a `forget` for 20 ms, so the erasure came after the second opening.

**Fix.** An opening that is cancelled, times out or is interrupted is called off, whatever it has heard. It only says `leave`. Python and TypeScript cannot name a throwaway session, so they cannot meet this.

**Test.** `SessionTest.norDoesOneThatHasOpenedOnItsWayToTheCaller` fails without the fix.

**A wrong guess.** The first script sent both puts at once and found nothing, since they were done within those 20 ms.
