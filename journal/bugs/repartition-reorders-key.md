# Later items passed held ones after a change

**What was wrong.** Filters shared keys between two queues that lead to one port. After a new threshold, one key's items 1 to 8 came as 1, 5, 2, 6 and so on. 0.4.0 did the same.

**Cause.** The check followed held items, and not the later ones that an edit behind them sends another way.

**Fix.** Such a change is refused while the holder has items, also if a writer leaves in one change and comes back in the next.
Refusing for any way round was tried first, and stopped harmless edits around joins, rings of tokens and other subscribers.

**How it was found.** By an independent model tester of the [check of changes](../edit-zone.md). `PartwayItemsTest` and `repartition_reorders_key` show it.
