# Timed takes filled the leader's heap

**Found by** an independent model tester of the limits (`faults/isolation/saved_takes_fill_heap.py`).

**How it showed.** 200 readers behind a `lossy` each asked for 32,768 takes with a timeout. Leaders with 512 MB heaps died, and again at each start.

**Cause.** Waiting requests were bounded for each client and never for a shard. A timed take costs about 200 bytes at any port. The log has a run of them as one
effect, but a new leader made an object and a timer for each.

**Fix.** `Waiting` counts requests, their values and its ring's slots, and `Admission` answers 429 past the shard's limit. A client's next take or small put
always gets in. A new leader restores a run with one shared request and one timer, and lets it expire only as fast as there is room.

**Cost.** With a 1 GiB heap, about 260,000 puts and timed takes can wait on a shard. The libraries repeat what gets 429.

**Tests.** `MemoryTest`: `timedTakesAreRejected…` and `moreSavedTakesThanFit…`. The folder that 0.2.0 left starts in 140 MB, and its items are taken.
