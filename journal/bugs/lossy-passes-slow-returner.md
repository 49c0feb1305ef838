# A `lossy` passed a client that returned slowly from a change

**Found by** an independent model tester of the admitted limits. 8 of 39 takes were passed, whose client needed 2.5 s to follow a redirect.

**Cause.** The takes crossed the redirect, so nobody saved them, and a change waited only 1 s. A move or a handover did not wait at all.

**Fix.** [The client is awaited](../awaited-clients.md) until it returns or its lease ends.

**Test.** `SentAwayTest.aLossyWaitsForTheTakeOfARedirectedStream`.
