# A shard that was started without an absent copy does not take it back

**Found by** the cluster simulator, seed 108095 at a7bede42.

**How it shows.** The shard serves on two copies. `status` says that the third waits, and names `recover`, which ends that.

**Cause.** The catalog's leader has an unused shard go on without a silent server, and records that afterwards. If it dies in between, the catalog lists three copies and the group has two. The next leader sees nothing to repair.

**Fix.** The leader first logs the intent, as a move to the copies that are there, and any leader finishes that. It needs no new format.

No level gates it. By reading, a leader of 0.6.0 does no harm with it: while the copy is absent it starts the shard short as before, and otherwise it carries the move out and then adds a third copy. No connector has run there. That was not tried with both releases.

**Test.** `ScenarioTest.anUnusedShardThatWasStartedWithoutAnAbsentCopyTakesItBack`

**Area:** progress
