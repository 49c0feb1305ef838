# A peek renewed a dead client's lease

**Found by** an independent model tester of the clients and connectors. A writer died with its leader. With a peek every 2 s, its put fired 20 s after the failover.

**Cause.** A peek opens a session, and every session counted as a sign of the client.

**Fix.** A call that neither resumes nor says `done` is no sign. It no longer renews a lease or a gone worker's grace, nor makes a step wait for a gap.

**Test.** `DurableWaitingTest.aPeekRenewsNoLease`.
