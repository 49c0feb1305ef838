# A restored catalog erased a part that had moved back

**Found by** an independent model tester of the operator's tools (`faults/no_silent_loss/restored_catalog_erases_moved_part.py`).

**How it showed.** The backup was from the last stage of a move, and the part later returned. The restored catalog finished the move, and 10 of 10 items were lost.

**Cause.** The order to erase the source's leftovers named only the deployment. A restored catalog's orders overrule all earlier ones, so that it cannot get stuck.

**Fix.** The catalog first looks at what the source holds, and leaves a part that has come there since.

**Cost.** Two more orders in a move, neither while the part stands still.

**Test.** `RestoreTest.aMoveThatIsSettledAgainSparesThePartThatHasComeBack`.
