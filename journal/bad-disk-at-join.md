# A server that joined with a full disk made deploys hang

**Found by** an independent model tester of replication (`faults/bad_disk_at_join.py`).

**How it showed.** The new server's shard never had a leader, and deploys that were placed on it got no answer.

**Cause.** A shard first forms with all its copies. `Repairs` formed one without a server only if that was silent, and `Roster` offered it to deploys because its servers were present.

**Fix.** Both ask whether a server is usable: present, and not reporting that it cannot keep copies.

**Cost.** None.

**What is left.** A connector that is placed on the shard before the server's first report of its disk, a second or two after it joins, still waits for that disk.
That is a known issue, which `UnfitDiskTest.evenIfAConnectorIsPlacedOnItBeforeTheDiskFails` shows. Forming such a shard by force was set aside: a new leader of the catalog cannot tell that it has never run.

**Test.** `UnfitDiskTest.aShardFormsWithoutAServerThatJoinsWithAFullDisk`.
