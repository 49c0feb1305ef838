# A change that added a join beside held items paired them wrongly

**Found by** an independent model tester of the operator's tools (`faults/faithful/change_skews_join.py`).

**How it showed.** A queue held 1 and 2. A change gave it a second queue for each item's tenfold, and joined the two. The reader got `[1,30]` and `[2,40]`. A new window of credits stranded the held items, or deadlocked a full queue.
An approval that moved from a queue's exit to its entrance let them pass unapproved.

**Cause.** The way into a buffer was known only by its expressions, and not by what else the entering step does: fill a sibling, take a credit, or wait for another port.

**Fix.** `Joins` counts, for each holder, the branches that fork off before it and are waited for behind it. A change that adds one is refused while the holder has items. A drain that waits for another stream counts as a [side check](moved-check-skips-holder.md).

**In a loop.** That first fix left loops out, since there everything is upstream of everything (`--shape loop`, found by reading). Cutting each loop where items enter it was set aside: it misses a branch that
runs over the cut. `Laps` instead measures how far round a holder's items go to each input of a join. If the distances differ, the holder may be in a branch, and they must stay as they are. Syncs do not count.
So a stage that is added to a loop with a join is refused too while the loop has items, although it may be harmless.

**Cost.** Such a change needs the items taken first.

**Tests.** `InheritanceTest.heldItemsGetNoJoin…`, `norInALoop`, `butOneWithAnotherStreamOrWithThemselves` and `anApprovalDoesNotMoveAcrossHeldItems`.
