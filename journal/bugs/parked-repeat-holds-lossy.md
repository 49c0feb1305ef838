# A parked repeat held a `lossy` for 10 s

**Found by** `sim/seeds engine 19906`, after [the fix for parked takes](failover-loses-parked-take.md), which caused it. No release had this.

**Cause.** A reader repeated its saved takes in a change, the new part's leader fell, and the reader never returned. The part awaited it for a lease, though the old part had passed all of those takes on.
It compared the note with the client's requests only when that client opened a session.

**Fix.** It compares them as it opens. For that the note must have the last parked seq, where it had the first.

That alone broke seed 5457, whose reader repeated all its takes and was still awaited, since it had no ticket. [Any session's last repeat](proxy-reset-passes-priority.md) now ends the wait.

**Test.** `SentAwayTest.ofParkedTakesOnlyThoseAreAwaitedThatTheOldPartHasNotSaved`.

**Area:** progress
