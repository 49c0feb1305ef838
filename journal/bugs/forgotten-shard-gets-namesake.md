# `recover` kept an empty shard in place of an intact one

**Found by** a model developer, [by reading](later-catalog-leaves-shard-waiting.md). Another ran it.

**How it showed.** An earlier catalog was put back while all three servers of shard 6 were down. A new server's shard got that id. After their return and two recoveries, 0 of 3 items were left.

**Cause.** Only ids with files on a known server were skipped. Where both histories had changed a row, `recover` always kept the log's.

**Fix.** A catalog cannot know that it was rolled back block by block, but it knows that it has restarted, and then writes a random mark. New ids begin at one of 76 million places that the latest mark picks (`ShardIds`).
A leader that ran on while the other two copies restarted writes a mark too. One that began with an empty folder writes none before the first shards, so a new cluster counts from 1. The cost is ids of nine digits in healthy clusters that grow after a restart.

A step's id has room for only 17 bits of its shard's, the *prefix*. So no new shard gets a prefix that the catalog has, a shard with a picked id starts its steps at a random number, and `restore` refuses a cluster that has another shard with a restored one's prefix.

If two shards have one id all the same, as those of 0.5.0 may, `recover` takes the view's shard, if that has a connector and the other's leader says that it was never used (`Namesakes`).
If both were used, it keeps the newer one, and the older one's files are set aside. That is [reported](../set-aside-copies.md), with its connectors.

**Tried and failed.** Asking the returning copies whether they were used, in place of the view: the script still lost its items. A copy that has just started may not have applied its log.
Skipping ids only after `recover`: an unnoticed rollback still lost a queue if both shards were used (`--blocks --used`).
Ids between 10,000 and 20,000, on the wrong guess that a whole id must fit a step's: two histories shared one once in some thousands, and always if they began before the first shards.

## Why only chance can part them

The two histories begin in one state and hear nothing of each other, so any rule gives both the same ids. With m and n new shards, they share one with a chance of about m + n in 76 million.

**Tests.** `faults/no_silent_loss/forgotten_shard_gets_namesake.py`, `RestoreTest`, `NamesakesTest`, `SetAsideCopiesTest` and `RepairPlanTest`.
