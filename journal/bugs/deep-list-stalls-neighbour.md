# A deep list stalled another connector

**Found by** an independent model tester of limits, with `faults/isolation/deep_list_stalls_neighbour.py`. With `flatten(1000)` in the key of a `jobs`, one item held up a queue on its shard for over 10 s.

**Cause.** `flatten` had no price, though it copies each element once for each list that it leaves. `Jobs` evaluates a long key again on the engine's thread.

**Fix.** It pays for those copies before it begins, so the item is refused at the inlet.

**Test.** `ExtensionsTest`.
