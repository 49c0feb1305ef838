# Copies of one item were too many for a step

**Found by** an independent model tester of the core. One 2 MB item went to 34 fifos across a cut, and the barrier behind them never fired. 0.2.0 has it.

**Cause.** The limit of 64 MiB of different values told them apart by identity, and each split buffer makes its own copy.

**Fix.** A step that seems too large compares its values by content, and gives one object to all ends that get equal ones. Records and messages go by identity, so they hold it once.

**Cost.** Only such a step hashes its values. That counts as effort, so it happens beside the loop.

**Test.** `MemoryTest.theCopiesThatSplitBuffersMakeOfAnItemAreOneValue`, and `faults/progress/equal_items_strand_at_barrier.py`. Three tests of the limit in `MemoryTest` used equal values
as different ones. Their values now differ, and their assertions are unchanged.
