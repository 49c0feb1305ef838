# Later items passed held ones before a `jobs` or a throttle

**What was wrong.** The [change that reorders a key](repartition-reorders-key.md) was still accepted if one of those followed the two queues.

**Cause.** The search for a way round stopped at any channel that combines items, and any ring of tokens excused the queue, also after the ways had merged.

**Fix.** Both count only before the merge.

**How it was found.** By an independent model tester of that fix. `PartwayItemsTest.whatFollowsAMergeKeepsNoOrderBeforeIt` and `overtaking_before_jobs` show it.
