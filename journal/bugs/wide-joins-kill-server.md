# The open groups of a wide join fill the heap

**Found by** an independent model tester of limits, with `faults/isolation/wide_joins_kill_server.py`. A `join` of 256 inputs filled over 90% of the heap.

**Cause.** The leader kept, for each key, an array with a place for every input. That is 1 KB, for a group that was counted as 250 bytes.

**Fix.** A key lists only the inputs that have given an item, and each entry counts with its item.

**Not chosen.** Counting the array. The groups that 0.4.0 has already stored would still have filled the heap of each new leader.

**Test.** `KeyedGrowthTest.anOpenGroupTakesNoHeapForTheInputsThatItLacks`. The script now also judges the live heap, since the server seldom died.
