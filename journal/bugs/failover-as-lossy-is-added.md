# A failover erased a take just as a change added a `lossy`

**Found by** reading. A model that checked [the argument for leaving it](../unheard-takes.md) showed that nothing forces a wait of length 0.

**Cause.** The old port saves no requests until the change freezes it. A leader that was elected just before that had none to save, and the new `lossy` lost at once.

**Fix.** If that leader inherited the port less than a second ago, it logs a note that names no client. No step of the successor relies on an absence there for a second.

**Cost.** That second, only after such a change of leader. Release 0.4.0 keeps the note and ignores it.

**Failed attempt.** A port first counted as inherited if it began at the time of the election. `ChangeTest` showed that a new one can too.

**Not chosen.** A whole lease would hold a tap's writers for 10 s after a failover. Awaiting only the known clients would miss a new one.

**Left.** A reader that needs longer (`UnheardTakeTest`, expected to fail). See the [attempts](../unheard-takes.md#attempts).

**Test.** `SentAwayTest.aReaderHasASecondToRepeatAnErasedTake`.
