# Equal results behind split buffers ran a server out of memory

**Found by** an independent model tester of [the fix for equal items](equal-items-strand-at-barrier.md) (`faults/isolation/equal_results_kill_servers.py`).

**How it showed.** Twelve connectors each gave 1 MB to 60 equal transformers before a cut. A server with 256 MB died.

**Cause.** That fix counted equal values once, also those that expressions had computed. The search still kept all 60, beside the items of the step.

**First fix, undone.** Such results were counted one by one, in the belief that the copies across the cut were the cause. That refused a step of 20 equal results of 1 MB, which 0.2.0 ran in 256 MB
and the stated limit allows. And the same twelve fans without transformers killed no server.
An independent model tester of the core found that it also stranded a stored item on one shard (`faults/progress/equal_results_strand_item.py`).

**Fix.** Past a step's first 64 KiB of results, one that equals an earlier one is replaced by it at once (`Flow.share`).

**Cost.** Such results are hashed.

**Test.** `MemoryTest.equalResultsOfOneStepAreOneValue`. `aStepThatDoesNotFitItsShard…` and `largeStepsThatFindNoRoom…` used equal results as different ones. Their results now differ, and their assertions are unchanged.
