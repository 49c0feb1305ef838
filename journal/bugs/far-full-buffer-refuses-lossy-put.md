# A `lossy` refused a put as a far buffer filled

**Found by** an independent model tester of keyed buffers. The put after the one that filled a far `delay` was refused 20 times of 20.

**Cause.** The planner could not rely on the far end until it heard that the last round had let go. `Closings` found the step, and took it for one that was passed over for good.

**Fix.** There is no such verdict while an end awaits that news. A first attempt looked only at the step's own ends, which leave out its reasons. See [the rule](../unseen-is-not-absent.md).

**Test.** `TrueRefusalsTest.aLossyRefusesNoPutAsAFarBufferFills`.
