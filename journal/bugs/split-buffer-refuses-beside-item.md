# A split buffer refused a take beside an acknowledged item

**Found by** an independent model tester of recorded histories. 29 of 30 takes with a timeout of 0 were refused.

**Cause.** An empty reading half counted as an empty buffer. So did a full writing half as a full one.

**Fix.** The half asks the other first, also on behalf of a higher fragment. See [the rule](../unseen-is-not-absent.md).

**Test.** `TrueRefusalsTest.aTakeWaitsForTheItemThatIsCrossingASplitBuffer`.
