# Held puts kept out the one that they waited for

**Found by** an independent model tester, with `gap_shuts_out_missing_put.py`. On a heap of 256 MB, 85 HTTP puts behind a gap had their predecessor answered with 429 for good.

**Cause.** The server counted all of a connector's waiting requests as one holder, which had used up its share. A shard's pool of requests had the same fault once it had shrunk,
both for a missing put and for a partner's at another port.

**Fix.** At the server, each port is a holder. A client's earliest request takes the room of requests that wait behind others, and those are answered `unknown`.
A shard has a reserve, of a sixteenth of its share and at least 5 MiB, for a put that closes a gap or whose port has no other to offer.

**Not chosen.** One free put for each port. Ten thousand ports would hold 20 GB.

**Tests.** `HeldRequestsTest`, and `MemoryTest.aPutThatAHoardWaitsForGetsInThoughThePoolHasShrunk`.
