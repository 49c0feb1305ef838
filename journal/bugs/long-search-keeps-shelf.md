# A long search held up another connector through the shelf

**Since then:** [One plan for memory](../one-plan-for-memory.md) has replaced the shelves. That long searches wait while the pool `work` is short is among the [limits](../../docs/limits.md#memory).

**Found by** an independent model tester of the core. A cheap step with 3 MB of results waited 11 to 16 s for another connector's search. The shelves of
[stored-item-fans-kill-servers](stored-item-fans-kill-servers.md) caused it; 0.2.0 does not have it.

**Cause.** Any search with over 2 MiB of results took a whole shelf, sized for 64 MiB, until it ended. A heap under 2 GB has one.

**Fix.** `Shelves` counts bytes. The largest searches have the shelves, and all others share a sixteenth of the heap. The largest can always grow, so they cannot deadlock.

The common shelf was later raised to the largest step that the heap allows, which is up to 5 MB more with heaps of 0.7 to 1 GB. So no step that may fire waits for a single long search
because of what it gives to its ends (`ShelvesTest`).

**Left open then.** A search waits if its results do not fit beside the others': with a heap of 512 MB, when it and a long one each hold over 32 MB on the way, or when it and two long ones hold 20 MB each.
`ShelvesTest.noSearchWaitsForALongOne` was expected to fail.

- Any number of connectors may each hold 64 MiB, so no shelf is large enough. One of two searches that do not fit together must give up its results or wait.
- Starting the long one again each time would never let it end beside a steady neighbour. Doubling the time for which it is spared would, but its last try keeps the neighbour waiting as long as now.
- What is left to try is to keep a paused search's results on disk. Its expressions may hold them parsed, so that needs more than `Value.stow`.

**Cost.** Results may take a sixteenth of the heap more.

**Test.** `JobsTest.longSearchesWithTheLargestResultsLeaveAShelfToOthers`, and `faults/isolation/long_search_keeps_shelf.py`.
