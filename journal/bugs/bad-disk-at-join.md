# A server that joined with a full disk made deploys hang

**Found by** an independent model tester of replication (`faults/saved/bad_disk_at_join.py`).

**How it showed.** The new server's shard never had a leader, and deploys that were placed on it got no answer.

**Cause.** A shard first forms with all its copies. `Repairs` formed one without a server only if that was silent, and `Roster` offered it to deploys because its servers were present.

**Fix.** Both ask whether a server is usable: present, and not reporting that it cannot keep copies.

**Cost.** None.

**The rest.** A connector that was placed on the shard before the server's first report of its disk still waited for that disk. Forming such a shard by force had been set aside, since a new leader
of the catalog cannot tell that it has never run. But the catalog can: a connector that is still being installed for the first time has served nobody. So `Repairs` now forms a shard that only such
connectors use, as soon as the server says that it is unfit. Making deploys wait for a shard's first leader was rejected, since a shard for `durability: site` is made by its deploy.
The same holds for a change that has not begun to install, which was refused after 10 s, and for a deploy that is being given up.

**Test.** `UnfitDiskTest.aShardFormsWithoutAServerThatJoinsWithAFullDisk` and `evenIfAConnectorIsPlacedOnItBeforeTheDiskFails`.
