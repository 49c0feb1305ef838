# Items that grew stopped their connector at twice its limit

**Found by** the author of [the rule for limits](../limits-stop-new-work.md), who left it open. In a loop that made each of 100 items 100 KB large, 2 came out.

**Cause.** At twice `--max-bytes` and 8 MiB, every long buffer closed to all steps. That is harmless if a reader can shorten the buffer. In a loop, or before a
channel that waits for a partner, only the closed step could.

**Fix.** That ceiling spares a buffer that leads to a long one, itself included, or to a `join` or a channel that combines items. `Routes` finds them, also across shards.

**Cost.** Writers are still held back, but only the disk bounds a loop that multiplies its items for ever. No rule can tell it from one that is about to end.

**Not chosen.** With no ceiling at all, a queue before a topic of 100 absent subscribers would grow to 100 times the limit, though it can safely wait.

**Test.** `TinyLimitsTest.itemsThatGrow…`, with a loop, a loop through a delay, a pairing, and a queue that must still wait.
