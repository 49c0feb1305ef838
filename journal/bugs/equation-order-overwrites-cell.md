# The order of two equations decided which cell was overwritten

**Found by** an independent model tester of the clients (`faults/faithful/equation_order_overwrites_cell.py`).

**How it showed.** `b = $m', b = $n'` copied the first cell to the second, though it only reads both.

**Cause.** [The first fix](read-cell-is-overwritten.md) kept one cell at a time, and solved the rest before it looked at the next.

**Fix.** All cells that are only read are kept at once. One that a computation may yet define comes last.

**Test.** `RuleSolverTest.soDoTwoSuchCellsInEitherOrder`.
