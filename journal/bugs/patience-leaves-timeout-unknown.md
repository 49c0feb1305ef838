# Timeouts had no verdict while patience held a step back

**Found by** an independent model tester of [patience on one shard](../patience.md). A poll behind a take that was held back heard `unknown` for 3 s.

**Cause.** A wait let a step by only if one of that step's own requests had timed out. The held step's ends were out of the search, so a younger request there could be neither served nor refused.

**Fix.** If the search is over and a timed-out request within one fragment still has no verdict, the waits that hold steps back give up. Their requests get further tries, as after any wait in vain.

**Test.** `TwoPartnersTest.aTimeoutBesideAStepThatIsHeldBackIsJudgedAtOnce`, and `patience_leaves_timeout_unknown`.
