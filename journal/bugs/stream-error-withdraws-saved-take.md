# A stream's error withdrew a saved take

**Found by** an independent model tester of 0.4.0. After a `done` past an unsettled seq ended a stream, its saved take was gone, and a `lossy` dropped the next item.

**Cause.** The engine ended the session as if its client had closed it.

**Fix.** It detaches the session, as errors raised by the server do.

**Test.** `DurableWaitingTest.aDoneThatGoesTooFarWithdrawsNothing`.
