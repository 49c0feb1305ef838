# `recover` kept an empty shard in place of an intact one

**Found by** a model developer, [by reading](later-catalog-leaves-shard-waiting.md). Another ran it.

**How it showed.** An earlier catalog was put back while all three servers of shard 6 were down. A new server's shard got that id. After their return and two recoveries, 0 of 3 items were left.

**Cause.** Only ids with files on a known server were skipped. Where both histories had changed a row, `recover` always kept the log's.

**Fix.** A catalog cannot know that it was rolled back block by block, but it knows that it has restarted, and then writes a random mark. New ids begin at a place between 10,000 and 20,000 that the latest mark picks.
A leader that ran on while the other two copies restarted now writes a mark too. The cost is such ids in healthy clusters that grow after a restart.
If two shards have one id all the same, `recover` takes the view's shard, if that has a connector and the other's leader says that it was never used (`Namesakes`).

**Tried and failed.** Asking the returning copies whether they were used, in place of the view: the script still lost its items. A copy that has just started may not have applied its log.
Skipping ids only after `recover`: an unnoticed rollback still lost a queue if both shards were used (`--blocks --used`).

**What is left.** Two histories that add m and n shards share an id with a chance of about m + n in 10,000. A catalog that goes back to before its first shards counts from 1 again, as every new cluster does.
If both shards were used, `recover` keeps the newer one, and the older one's files are set aside. That is [reported](../set-aside-copies.md), with its connectors.
No rule can part the ids, since the two histories begin in one state and hear nothing of each other. Only chance can, and a step's id has 17 bits for its shard.

**Tests.** `faults/no_silent_loss/forgotten_shard_gets_namesake.py`, `RestoreTest`, `NamesakesTest`, `SetAsideCopiesTest` and `RepairPlanTest`.
