# A backup from an upgrade that was taken back replaced what 0.2.0 did since

**Since then:** [Marks](../marks.md) have replaced the dates. What is left of it is a [limit on data of earlier releases](../../docs/limits.md#data-of-earlier-releases).

**Found by** an independent model tester of the operator's tools (`faults/upgrades/second_upgrade_revives_first.py`, which needs release 0.2.0).

**How it showed.** A cluster was upgraded, put back, and went on under 0.2.0. At the second upgrade one server had a backup from the first. Its items replaced the newer ones, and `status` was healthy.

**Cause.** Only 0.3.0 [dates its terms](abandoned-backup-of-one-server.md) and the catalog's versions. So the history that was given up was the later by both.

**Fix.** Both go by a log's last undated entry, which is where it was upgraded. Snapshots keep that position in their label.
- `Census.wentOnUndated`. A starting copy sets itself aside if a majority's logs are undated and end beyond that entry. They could not have elected its first dated leader. Backups from before the upgrade end at that entry or sooner, and still follow the newer copy.
- The catalog notes that entry of its own log in a setting. It takes no rows from a view with an earlier one, and such a view is replaced whole.

The first part alone passed the tester's script. But a connector that the first upgrade had undeployed was then gone, and one that it had deployed left `status` unhealthy (`--edit`).

**What cannot be told apart.** Let 0.2.0 go on from a backup, and let the same backup be upgraded. Two servers hold the first history, and one the second. If the upgrade came first, the two are right. If it came second, the one is (`--way reversed`).
The logs have the same entries either way, for 0.2.0 dates no term. File times were set aside, since copying a folder may change them. The majority now wins, because that takes one wrong backup to go right and two to go wrong.

**Cost.** `--way reversed` was right before, and was a known issue. A label has two more fields, and an upgraded catalog one more setting.

**Not covered**, by reading. The backup from which 0.2.0 goes on must be the one from the upgrade, or 0.2.0 must get beyond that term and index again. Otherwise its copies look like backups from before the upgrade.
The first upgrade must also have left the shard's copies on the same servers.

**Tests.** `AbandonedHistoryTest.alsoIfTheOthersWentBackToAReleaseThatDatesNoTerms` and `CatalogTest.aViewFromAnUpgradeThatWasTakenBackGivesNoRowsAndIsReplaced`, each beside a test for backups from before the upgrade.
