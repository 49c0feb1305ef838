# A failover in a change lost a parked take

**Found by** a model that read the journal's admissions. Only the simulator has shown it.

**Cause.** A new part [parks](../change-keeps-ports-open.md) requests until it has the clients' state, and they were only in its leader's memory. After a failover, the part could run before their forwarders had repeated them, and a `lossy` lost the item.
A request that was turned away for its size had the same race.

**Fix.** At a port that saves requests, the log names a parked request's client with the next commit. If the part opens without that request, the client is [awaited](../awaited-clients.md).
Saving the request itself was rejected on paper: it would have to be merged with the old part's copy, withdrawals and generations.

**Format.** A note of a new kind, which 0.4.0 keeps and ignores like the others. The client has no lane yet, so the note has a hash of its name, of 30 bits. Of two parked clients with one hash, the first to return ends the wait for both.

**Cost.** If such a client never returns, steps that rely on its absence wait for 10 s.

**Test.** `SentAwayTest.aLossyWaitsForTheTakeOfARedirectedStream`, with `FAILOVER_WHILE_PARKED`.

**Area:** delayed_or_refused
