# Another key's job passed jobs that had been held back

**Found by** `sim/seeds keyed 17993`, one seed of 20,000.

**How it showed.** Nothing was lost, and each key kept its order. But `verify` called the history not allowed.

**Cause.** A key's finished jobs wait while an earlier one has yet to leave by the other output. Their release stopped part way when the outlet was short of memory, and a job that finished later went first.

**Fix.** The key keeps its turn until all are released, as it already did while they were read from disk. `KeyedTest` has the seed.

**Area:** faithful
