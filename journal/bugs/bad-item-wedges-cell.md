# A bad item stayed in a cell for good

**What was wrong.** One bad item blocked a buffer of two cells, and the library's `readwrite`. The [fix that spares running totals](early-take-erases-running-total.md) caused it; no release had it.

**Cause.** A cell counted as the atom's own state unless an input filled it directly, and no rule added to it.

**Fixed in part.** `ItemCells` follows items from cell to cell. `verify` does so by code of its own.

**Still open** for a total whose very first item is bad. Counting a cell as holding items if a rule fills it when empty was built, and passed the script.
But a read that divides by a total of 0 then erased that total again (`BlameTest.aRunningTotalOutlivesAFailureThatReadsNothingElse`), and wrong sums are worse than a wait.
The cure is to store whether the content is still one item, which changes a format.

**How it was found.** By an independent model tester of that fix. `OwnStateTest.anItemIsNoOwnStateBehindAnotherCell` and `bad_item_wedges_cell` show it.
