# A backup from a history that was given up replaced acknowledged items

**Found by** an independent model tester of the restore fixes (`faults/abandoned_backup_of_one_server.py`).

**How it showed.** The whole cluster was put back to Monday, and went on. Later one server got its backup from the Tuesday that was given up. Its items replaced the newer ones, and `status` was healthy.

**Cause.** After the rollback, terms and indexes were used again, so the Tuesday log seemed to match the leader's or to be ahead of it. The catalog also took the Tuesday view for that of a server which had been away, and took its rows.

**Fix.** Three parts.
- `Terms`. A copy's first campaign after a start takes a term of at least the date in seconds. All that is logged after a rollback is then later in Raft's own order, and the Tuesday entries are cut like any that never committed.
- A snapshot cannot be cut. A copy whose committed entries the leader's contradict sets its records aside, and starts empty.
- After versions were skipped, the catalog notes when each server has told it what its view has. A view from before that note, with a version that the catalog never had, is replaced whole and not believed.

**Set aside.** A random part in each term shows that two logs differ, but not which is the later. Two old folders beside one newer look just like two newer beside one from Tuesday.

**Cost.** Terms take four bytes in records of steps that span shards. After a restart of the whole cluster each server causes one edit of the catalog. The order rests on clocks: it fails if they were set back past the start of the history that was given up.

**Tests.** `AbandonedHistoryTest`, `RestoreTest.aViewFromAHistoryThatWasGivenUpChangesNoCatalog` and `CatalogTest`.
