# A writer stalled beside another connector's waiting puts

**How it showed.** In one run of `backlog_stops_before_full_disk`, the small queue stopped at 370 items of 10 KB for a minute. `why` said that seq 371 had not arrived.
Seven further fills in two variants of the script went through, so the cause is from arithmetic and a test of the engine.

**Cause.** The large backlog's writer had three quarters of the pool of waiting requests. Put 371 got 429, and later ones got in. The small buffer's own 3.7 MB then
shrank that pool, and what those later puts held counted against each repeat of 371.

**Fix.** A request that later ones of its lane wait for needs only room in the pool, if its connector has under an eighth of that.

**Not chosen.** Letting every such request in would let one connector's clients close the pool to others. So a connector that has over an eighth of the pool behind a gap
can still wait until the pool grows again.

**Test.** `MemoryTest.aPutThatFillsAGapGetsInBesideAnotherConnectorsHoard`.
