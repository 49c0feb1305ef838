# A shard waited after an earlier catalog, and then the later one, were put back

**Since then:** [A cluster that may have lost something stops](../stop-and-ask.md), and `restored_catalog_deletes_copies --health` passes.

**Open then.** One of its two causes, which could lose items, is fixed for the most part.

**Found by** an independent model reviewer, in four runs of `faults/no_silent_loss/restored_catalog_deletes_copies.py --way grow`.

**How it showed.** In one run, on overloaded cores, the queue's shard had no leader in time and gave 0 of 10 items. Its logs were lost. In the other three all items came, but `status` was still unhealthy 18 s after the later catalog was put back.

A fifth run showed it too: all 10 items came, but shards 3 and 5 each waited for two servers that ran no copy of them, and `status` asked for `recover`, since a log was from when the shard had other copies. Neither shard had been waiting under the earlier catalog.

**Causes.** A model developer found two in the servers' logs.

1. The earlier catalog had forgotten the new servers' shards, and gave their ids to new ones. Shard 4 was founded again, empty, on servers that had no copy of the true one. It then moved to a server that had, whose true copy
   was renamed. Under the later catalog that server had the latest log, and it named other members. `status` asked for `recover`, which kept the empty log: 0 of 10 items were left (`--home s6`).
2. The earlier catalog moved a shard that both catalogs know. The later one is then an old backup as far as that shard's members go, and `status` asks for `recover`, as it does for any such backup.

**Fix of the first.** A new shard skips an id of which some server has files, unless its own home has them too. The home's log then keeps a second group from forming, as it always did. After an election the catalog makes no
shard for a new server until each member has sent a heartbeat or counts as absent. A server logs that it keeps a copy of a shard that the catalog lacks.

**Cost.** That wait, of a few seconds if a member is down. The later catalog leaves the folders of the shards that the earlier one made.

**Tried and dropped.** Skipping every id of which any server has files. `--health` passed once with it. But a forgotten shard that is made again on the same servers then no longer runs, so `status` would not name its connectors.

**What is left.** For the case that no server with a true copy has been heard by then, see [a later page](forgotten-shard-gets-namesake.md).
The second cause needs a catalog that takes a shard's members from the shard's log, which is no small change and was not tried.

**Tests.** `RestoreTest.aNewShardDoesNotTakeTheIdOfOneThatTheCatalogHasForgotten`. `restored_catalog_deletes_copies --health` was still expected to fail, whenever the earlier catalog moves a shard.
