# A run passed the end of its chunk

**What was wrong.** A reader drained a backlog from disk, in a region that also had a transformer, a drain or rules. Its first answers were right. But some takes were
logged as references past the end of a chunk, so their items were lost to any repeat. A repeat made the shard's engine fail. No release had this bug.

**Cause.** A [run](../runs-of-steps.md) refers to one chunk, and `stepsInTurn` ends it there. That method also lets clients take turns, which writers must not do beside a join.
So `RunFinder` did not call it for any source in such a region. The two rules came in separate changes, and each had a test without the other.

**Fix.** Each end of a run that fires at once is asked for `stepsInTurn`. The rule about joins only forbids a run of several writers.

**How it was found.** By a model that had not written the code, from reading it. `RunsTest.runsOutOfChunksLogEachReadersItemsAsReferences` now also has a transformer,
and fails without the fix. So does `faults/all_or_nothing/runs_under_faults.py`, on real servers.
