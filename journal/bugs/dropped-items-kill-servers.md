# Items that a cut `lossy` dropped stayed on the heap

**Found by** an independent model tester of steps (`faults/isolation/dropped_items_kill_servers.py` and `faults/isolation/cut_variable_kills_servers.py`).

**How it showed.** Puts of 2 MB to a `lossy` over two sites, with no reader, killed a 512 MB server. So did one value of 1 MB in a `variable` before a cut `lossy`, at each start.

**Cause.** A leader's committed copy queued whole turns, and counted only their records and frames. A turn also holds the work that waits for its commit, and that held
each round's values. A dropped value is in no record.

**Fix.** The backlog keeps `Turn.recordOnly()`. With that alone, both scripts pass, though the variable still stepped for ever.

**Cost.** None.

**Test.** `ShardMachineTest.theBacklogKeepsNothingOfATurnButItsRecord`.
