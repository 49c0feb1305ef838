# A drained window could not be changed

**Found by** a run of the fixed fault cases (`moved_fork_skews_join --shape window`). [The one check of changes](../edit-zone.md) had caused it.

**How it showed.** A change that moved a window's drain was refused with "take them first", though every item had been taken.

**Cause.** Each take gives a credit back as a copy of its item. The check took those copies for items between two parts of the edit.

**Fix.** A buffer whose items no reader or expression sees, and that has as many as both connectors start with, is carried whatever the edit (`Succession.hasAllCredits`). The first try threw on buffers of dead letters, which have no profile.

**Test.** `PartwayItemsTest.creditsThatAreAllBackStopNoChange`.
