# A shard that was started without an absent copy does not take it back

**Found by** the cluster simulator, seed 108095 at a7bede42. It is open.

**How it shows.** The shard serves on two copies. `status` says that the third waits, and names `recover`, which ends that.

**Cause.** The catalog's leader has an unused shard go on without a silent server, and records that afterwards. If it dies in between, the catalog lists three copies and the group has two. The next leader sees nothing to repair.

**A way to fix it** is to log the intent first, so that any leader finishes it, as a rollout does.

**Test.** `ScenarioTest.anUnusedShardThatWasStartedWithoutAnAbsentCopyTakesItBack` is expected to fail.

**Area:** progress
