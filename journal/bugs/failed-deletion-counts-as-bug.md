# A failed deletion counted as a bug

**Found by** the check for unexpected exceptions, in `wiped_copy_fetches_backlog --way replace`. The script wipes a removed server's disk while that server deletes its copies.

**Cause.** The disk's error ended the reconciler's round. `status` then reported a bug, and by reading no new copy would start while the error lasted.

**Fix.** It is logged, and the deletion is tried again with the other chores.

**Test.** `UnfitDiskTest.aMovedCopyThatCannotBeDeletedIsTriedAgainAndIsNoBug`.
