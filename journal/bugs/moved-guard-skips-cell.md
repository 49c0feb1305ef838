# A guard that moved across a cell let the held item through

**Found by** an independent model tester of changes (`faults/faithful/moved_guard_skips_cell.py`).

**How it showed.** A `variable` held -1 before a `filter` and `syncdrain`. A change moved that guard before the cell, and the reader got -1, which neither connector gives.

**Cause.** Guards counted towards the way into a buffer, by its region, and not towards the way into a cell.

**Fix.** They count for a cell too. Its region lies on both its sides, so only those count that its content cannot reach.

**Test.** `InheritanceTest.norDoesAGuardCrossACell`.
