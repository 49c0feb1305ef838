# `collect` repeated the lines of an unnamed `take`

**Found by** an independent model tester of the clients (`faults/exactly_once/unnamed_take_leaves_written_items.py`).

**How it showed.** The servers stopped while `take` without a name wrote its last lines. It exited, and `collect` of the name that it left printed them again.

**Cause.** It noted its lines only if it printed a command that goes on.

**Fix.** It notes them whenever its `done` is not saved. The erasure of its name counts as saving it.

**Test.** `StoppedTakesTest.anOutageJustBeforeItEndsWithoutAName`.
