# `why` and `inspect` called a halted part's shard unreachable

**Found by** an independent model tester of halts, with a planted bug.

**Cause.** A halted part reports no ends and answers no neighbour, as a silent shard does.

**Fix.** A shard's report of ends names a halt, and `why` also asks a shard that its neighbours miss, if it has a leader.

**Test.** `HaltsTest`.

**Area:** operations
