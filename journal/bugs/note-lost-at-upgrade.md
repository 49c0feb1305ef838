# The note of `take` was lost at the servers' upgrade

**Found by** an independent model tester who tried to break [the notes for each cluster](other-cluster-erases-note.md), which had caused it
(`faults/upgrades/note_lost_at_upgrade.py`).

**How it showed.** The new `take` ran against servers of 0.2.0, which were stopped and upgraded. Its next run wrote about 20 lines again.

**Cause.** Those servers do not name their cluster, and the note went under the empty name, where no later run looks. The digests of `put --seq` went the same way.

**Fix.** Such a note goes where 0.2.0 left its own.

**Cost.** Clusters of 0.2.0 share their notes, as they did. [New clusters erased them too](new-cluster-erases-old-note.md), at first.

**Test.** `WrittenItemsTest.aNoteOutlastsTheUpgradeOfServersThatDidNotNameTheirCluster`.
