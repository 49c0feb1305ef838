# Results that passed a waiting error kept their room

**Found by** an independent model tester of the fix that [lets results go by](waiting-error-blocks-results.md). With 75 MiB free, 18 of 150 jobs left, and then none. No release had this bug.

**Cause.** The results' queue was dropped only up to the first one that waited, so settled ones used up its share of the disk.

**Fix.** Once the settled results outweigh the waiting ones, or workers are held back, the leader copies the waiting ones to the queue's end and drops all before them. It does so while no round holds a place there,
and a round that was planned on such a place falls short. Nothing is dropped until all have been copied, or a new leader could honour a later result with the same ticket. No format changes.

**Tried.** The first version logged each copy's bytes again. The record now refers to the original, unless that is in a chunk.

**Not chosen.** Settling the error once it pins more than its own size would let renewals use up the disk's reserve. An allowance for that would begin afresh with each leader.

**Seen on the way.** With larger errors, [the log took the room of its snapshot](log-takes-room-of-snapshot.md).

**Tests.** `KeyedGrowthTest.resultsThatPassWaitingErrorsKeepNoRoom`, and `passed_results_fill_disk`.
