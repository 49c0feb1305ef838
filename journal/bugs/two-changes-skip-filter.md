# Two changes let held items skip a filter

**Found by** the model developer who fixed [the moved filter](moved-filter-is-skipped.md) (`faults/faithful/two_changes_skip_filter.py`).

**How it showed.** One change added a filter before a buffer, and a second removed the same filter behind it. The held items passed neither.

**Cause.** A change took it that held items had come in through the running connector. The same mistake let a reader leave in one change, come back behind
the buffer in the next, and get the items twice.

**Fix.** A layout's `Lineage` names the buffers and cells whose items came another way, or may have been to a reader that has left. `Pasts` refuses to change
the way out of these while they may still hold such an item, and hands the marks on. A buffer's inherited items have negative numbers, and a cell's content has a
fingerprint, so the mark lapses when they have left.

**Cost.** Nothing marks an item once it has moved on. In the holders downstream of a mark, and in a row of buffers on several shards, any item counts as old
until a change finds them empty. A mark on each item would have cost every step. Changes that 0.2.0 made left no marks, so a buffer counts as marked while it holds what it
inherited then. What has moved on from there, or lies in a cell, is [distrusted too](cells-remember-too-much-and-too-little.md).

**Tests.** `InheritanceTest.norInTwoChangesUntilTheOldItemsHaveLeft` and `aReaderThatLeavesDoesNotComeBackBehindItemsThatItHasHad`. `RandomRewiringTest` now makes four
changes in a row, with cells among the stages and readers that come back. 8,000 seeds have passed.
