# A leader that could not write chunks kept the lead

**Found by** an independent model tester of storage.

**How it showed.** With the leader's `chunks` folder removed, a writer stuck at 19 of 150 MB beside two healthy copies, and `status` blamed memory.

**Cause.** A follower's failed write of a chunk restarted its copy. A leader's was only logged and tried again.

**Fix.** `RunChunks.put` ends the run too, so another copy leads, and the disk is treated as after a failed write to the log. One passing error now costs a failover.

**Tests.** `ChunksTest.aLeaderThatCannotWriteAChunkGivesUpTheLead` and `faults/progress/leader_cannot_write_chunks.py`.
