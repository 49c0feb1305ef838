# A backup from a history that was given up replaced acknowledged items

**Since then:** [Marks](../marks.md) tell the histories apart, and the case with `--together` passes in `fast_clock_revives_abandoned_backup`.

**Found by** an independent model tester of the restore fixes (`faults/no_silent_loss/abandoned_backup_of_one_server.py`).

**How it showed.** The whole cluster was put back to Monday, and went on. Later one server got its backup from the Tuesday that was given up. Its items replaced the newer ones, and `status` was healthy.

**Cause.** After the rollback, terms and indexes were used again, so the Tuesday log seemed to match the leader's or to be ahead of it. The catalog also took the Tuesday view for that of a server which had been away, and took its rows.

**Fix.** Three parts.
- `Terms`. A copy's first campaign after a start takes a term of at least the date in seconds. All that is logged after a rollback is then later in Raft's own order, and the Tuesday entries are cut like any that never committed.
- A snapshot cannot be cut. A copy whose committed entries the leader's contradict sets its records aside, and starts empty.
- After versions were skipped, the catalog notes when each server has told it what its view has. A view from before that note, with a version that the catalog never had, is replaced whole and not believed.

**Set aside.** A random part in each term shows that two logs differ, but not which is the later. Two old folders beside one newer look just like two newer beside one from Tuesday.

**Cost.** Terms take four bytes in records of steps that span shards. After a restart of the whole cluster each server causes one edit of the catalog.

**Clocks that were ahead.** An independent model tester of this fix started a cluster once with its clocks a day ahead (`faults/no_silent_loss/fast_clock_revives_abandoned_backup.py`). No right date then reached the stored term, and both
histories counted on from it. Such dates now count from a later era. At first any error of over a minute began one, and a third independent model tester showed that it then
outlasted the error (`faults/no_silent_loss/era_outlives_clock_error.py`; `TermsTest`). It now takes 15 hours, which is more than any time zone. A smaller error still confuses two histories that both begin before the date has made up for it. If the clocks were ahead only in the history that was given up, its terms are the higher. A starting copy therefore also sets itself aside
if a majority with a leader has committed what it lacks. When all copies restart together there is no such leader, and that case was open (`--when tuesday --together`).
Letting the majority win without a leader was set aside. The same three disks arise when two copies get a Tuesday backup and the clocks were right, and there the single copy is the one to keep.

**A server that the restored cluster has never heard from** (`faults/no_silent_loss/later_server_revives_abandoned_history.py`, by the same tester) is believed, and its rows can put a connector's items out of reach. No fix is possible: its
folder and all others are exactly those of [old folders that start first](old-copies-beat-newer-one.md), where the late server has the only copy of acknowledged items. Only the operator knows which history is wanted.

**Tests.** `AbandonedHistoryTest`, `RestoreTest.aViewFromAHistoryThatWasGivenUpChangesNoCatalog` and `CatalogTest`.
