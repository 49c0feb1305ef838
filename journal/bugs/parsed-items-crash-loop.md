# Parsed items filled the heap at each start

- **Found by** an independent model tester of the limits, with `faults/isolation/parsed_items_crash_loop.py`.
- **How it showed.** 36 connectors each held an item of 2 MB before a filter. After a planned restart, every server that led the shard died.
- **Cause.** A new leader starts a job for each, and jobs take turns in slices of 5 ms. Each kept its item's tree, 20 times the item's size,
  while it waited for its next slice. Values that an expression computes were kept likewise.
- **Fix.** An evaluation can be paused only while it has a *room*, of which a server has one for each GiB of heap. It takes one before it
  parses over 64 KB or computes as much, and smaller ones run to their end (`Effort`, `Jobs`). A job waits for a room without its core, and
  a connector gets one at most. One evaluation reads at most 2,097,152 keys and values, which any two items stay within. Trees are smaller too.
- **Cost.** Large evaluations queue behind each other. An expression over three or more items near the largest size can now fail.
- **Tests.** `EvaluationLimitsTest.anEvaluationIsPausedOnlyWhileItHasRoom` and `twoOfTheLargestItemsAreReadTogetherButNotThree`; `JobsTest`.
