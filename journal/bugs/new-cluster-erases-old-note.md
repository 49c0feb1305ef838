# A new cluster erased the note of a `take` at servers of 0.2.0

**Found by** an independent model tester who tried to break [the fix for notes at an upgrade](note-lost-at-upgrade.md), which had caused it (`faults/exactly_once/new_cluster_erases_old_note.py`).

**How it showed.** During the upgrade's outage, the same port and name were used at another, new cluster. Afterwards 19 lines came twice.

**Cause.** A note that names no cluster is read at any. A cluster for which it was void or used up deleted it.

**Fix.** Such a note is never deleted. A cluster that has done with it leaves an empty file, named for the cluster and the note's content, and no longer sees it.
Merely ignoring the note would let it skip items of a cluster that was put back.

**Cost.** One such note stays for each port and name.

**Test.** `WrittenItemsTest.aClusterForWhichThatNoteIsVoidLeavesItToTheOthers`.
