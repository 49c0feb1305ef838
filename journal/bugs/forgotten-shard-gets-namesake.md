# `recover` kept an empty shard in place of an intact one

**Found by** a model developer, [by reading](later-catalog-leaves-shard-waiting.md). Another ran it.

**How it showed.** An earlier catalog was put back while all three servers of shard 6 were down. A new server's shard got that id. After their return and two recoveries, 0 of 3 items were left.

**Cause.** Only ids with files on a known server were skipped. Where both histories had changed a row, `recover` always kept the log's.

**Fix.** A catalog that was recovered takes new ids from a random place between 10,000 and 20,000. One that was rolled back block by block cannot know to do so.
There `recover` takes the view's shard, if that has a connector and the other's leader says that it was never used (`Namesakes`).

**Tried and failed.** Asking the returning copies whether they were used, in place of the view: the script still lost its items. A copy that has just started may not have applied its log.

**What is left.** If the rollback was unnoticed and both shards were used, the id stops, and `recover` keeps the newer shard. The older one's files are set aside (`--blocks --used`).

**Tests.** `faults/no_silent_loss/forgotten_shard_gets_namesake.py`, `RestoreTest.aForgottenShardThatReturnsDisplacesAnUnusedOneWithItsId` and `RepairPlanTest`.
