# A backup from a history that 0.2.0 gave up seemed to match the leader's log

**Since then:** [Marks](../marks.md) have replaced the dates. What is left of it is a [limit on data of earlier releases](../../docs/limits.md#data-of-earlier-releases).

**Found by** an independent model tester of the operator's tools (`faults/upgrades/old_abandoned_backup_diverges.py`).

**How it showed.** Under 0.2.0 a cluster was put back from Tuesday to Monday, and went on. After the upgrade one server got its Tuesday backup, caught up, led, and served Tuesday's items. `status` was healthy.
With histories of other lengths the copy threw in `ShardMachine.becameLeader`, probably because it had applied one history's records to the other's state. That was not reproduced.

**Cause.** 0.2.0 does not [date its terms](abandoned-backup-of-one-server.md), so both histories used the same terms and indexes, and the leader appended to Tuesday's log.
They also used the same versions of the catalog, so the server's view took only a delta, and lacked a connector that the kept history had deployed (`--deploy`).

**Fix.**
- `Census.wentOnDated`. A copy that starts with an undated log, when a majority already have dated ones, sets its records aside. The first attempt asked for only one dated log, and [lost items](upgrade-discards-two-copies.md).
  At the upgrade itself no log is dated yet, so none is set aside, whether or not the folders were copied.
- `Catalog.replaces`. A view from before the upgrade is replaced whole, once its server has told the catalog what it has.

The tester proposed to do this only for a folder that looks put back. A disk that is rolled back block by block does not, so the fix does not ask.

**Cost.** An innocent backup from before the upgrade also takes a whole copy from the leader, and logs an error. So does a copy that restarts when only the other two have logged the upgrade.
The old records stay in `damaged`. Each server fetches the whole catalog once after the upgrade.

**Left open then** (`--when upgrade`). If the Tuesday backup is in place at the upgrade itself, no log has a date, and their numbers cannot show which is the odd one. The same holds while only one other copy is dated or in reach. Three ways were considered.
Letting every follower take the leader's records makes the copies agree, but on Tuesday if that copy leads, and would leave each shard with one copy during every upgrade. The first attempt did a part of that, and had to be taken back.
Comparing checksums of the logs' entries needs an index that all still have, which snapshots do not leave.
Letting two folders that do not look put back outvote one that does could work. But the mark is cleared when the catalog answers, which may be before the shard's copies have compared their logs, so each copy would need one of its own.

**Tests.** `UndatedBackupTest`, `UndatedLogTest` and `CatalogTest.aViewFromBeforeTheUpgradeIsReplacedThoughTheCatalogHadItsVersion`.
