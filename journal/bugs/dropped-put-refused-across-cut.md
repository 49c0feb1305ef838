# A put that a filter drops was refused across a cut

**Found by** an independent model tester of recorded histories. Of the batch `[passes, is dropped]`, the second put was refused 15 times of 15.

**Cause.** `Closings` found the drop, and took it for a step that the planner had passed over. But the planner sees only a lane's first put.

**Fix.** That conclusion is drawn only for the first. See [the rule](../unseen-is-not-absent.md).

**Test.** `TrueRefusalsTest.aPutThatAFilterDropsIsNotRefusedWithTheOneBeforeIt`.
