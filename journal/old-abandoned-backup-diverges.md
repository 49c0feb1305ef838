# A backup from a history that 0.2.0 gave up seemed to match the leader's log

**Found by** an independent model tester of the operator's tools (`faults/old_abandoned_backup_diverges.py`).

**How it showed.** Under 0.2.0 a cluster was put back from Tuesday to Monday, and went on. After the upgrade one server got its Tuesday backup, caught up, led, and served Tuesday's items. `status` was healthy.
With histories of other lengths the copy threw in `ShardMachine.becameLeader`, probably because it had applied one history's records to the other's state. That was not reproduced.

**Cause.** 0.2.0 does not [date its terms](abandoned-backup-of-one-server.md), so both histories used the same terms and indexes, and the leader appended to Tuesday's log.
They also used the same versions of the catalog, so the server's view took only a delta, and lacked a connector that the kept history had deployed (`--deploy`).

**Fix.**
- `Raft.isUnprovable`. A copy that starts with an undated log, when another copy already has a dated one, sets its records aside as soon as a leader calls. The leader has all that was committed.
  At the upgrade itself no log is dated yet, so none is set aside, whether or not the folders were copied.
- `Catalog.replaces`. A view from before the upgrade is replaced whole, once its server has told the catalog what it has.

The tester proposed to do this only for a folder that looks put back. A disk that is rolled back block by block does not, so the fix does not ask.

**Cost.** An innocent backup from before the upgrade also takes a whole copy from the leader, and logs an error. So does a copy that is still starting when the upgraded group elects its first leader.
The old records stay in `damaged`. Each server fetches the whole catalog once after the upgrade.

**Still open** (`--when upgrade`). If the Tuesday backup is in place at the upgrade itself, no log has a date, and their numbers cannot show which is the odd one. Two ways were considered, and neither was built.
Letting every follower take the leader's records makes the copies agree, but on Tuesday if that copy leads, and would leave each shard with one copy during every upgrade.
Letting two folders that do not look put back outvote one that does could work. But the mark is cleared when the catalog answers, which may be before the shard's copies have compared their logs, so each copy would need one of its own.

**Tests.** `UndatedBackupTest`, `UndatedLogTest` and `CatalogTest.aViewFromBeforeTheUpgradeIsReplacedThoughTheCatalogHadItsVersion`.
