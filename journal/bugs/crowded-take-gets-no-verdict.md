# A take in a crowded, cut region got no verdict

**Found by** an independent model tester of the core (`faults/progress/crowded_take_gets_no_verdict.py`). [Refusing only with proof](../unseen-is-not-absent.md#only-with-proof) caused it.

**How it showed.** An order of ten routed tasks waited across a cut, with one worker too few. A worker's timed take heard `unknown` at every repeat.

**Cause.** The search from the take had a need open, and so decided its routers without [the matching](search-gives-up-on-enabled-step.md). It ran past its limit, and `Closings` did nothing with that answer.

**Fix.** The matching comes before needs too. A request whose question still runs past the limit is refused with that cause, as by the planner, unless a step with it is being tried.

**Test.** `SearchLimitTest.aTimedTakeGetsItsVerdictAcrossACut`.
