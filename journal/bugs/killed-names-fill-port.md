# Names of killed programs filled a port

**Found by** a model's review of the journal, in what [an earlier fix](idle-names-fill-port.md) had left.

**Cause.** A session pins its name until it says `leave`, which a killed program never does. At 65,536 names the port turned all new clients away.

**Fix.** When a port is full, a name that has settled nothing, has no request and has had no session for 10 s is erased for the new client, the longest absent first.
It has no outcome to lose. If its session was alive after all, that may be ended on its return, as after any erasure.

**Test.** `BlankClientsTest.theNameOfAKilledProgramMakesWayAtAFullPort`.

**Area:** isolation
