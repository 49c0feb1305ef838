# A changed ring of cells kept its old number of tokens

**Found by** a review of [the fix for buffers](change-keeps-old-token-count.md) (`faults/faithful/change_keeps_tokens_in_cells.py`).

**How it showed.** A semaphore made of `syncfifo1full` still admitted 3 after it was changed to 1 permit.

**Cause.** A cell's initial value did not count as a token, a ring with no buffer never started afresh, and a shard reported a cell that held its initial value
as it did an empty one.

**Fix.** A cell that some rule empties is a place for tokens, like a buffer, and shards report whether it is full. A cell that no rule empties is a register.
It keeps its value, unless no put can reach it and it still has its initial one: then it takes the new one, and the difference says so.

The property test found more in windows whose credits come back as items. A place that lost its token, or went, while the token was out left a credit too many.
That is refused while items are held. The first rule looked for the remaining tokens only among the heirs, and seed 43 had them in new places. The first version of the test never
chose a closed ring, since `Random` begins alike for small seeds. Once it did, seed 74 lost a token with a cell that had no heir and held its initial value.

**Cost.** Where puts can reach, a token in a cell may be an item that looks like one. So a change that removes that cell, or its initial value, waits until it is empty.

**Tests.** `RandomRewiringTest.aRingHasTheTokensOfItsLatestConnector` (4,000 seeds have passed), and `TokensTest.aConstantThatNoPutCanReachGetsItsNewValueAndACounterGoesOn`.
