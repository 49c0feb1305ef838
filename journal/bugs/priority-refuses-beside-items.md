# A take behind a priority was refused beside two items

**Found by** an independent model tester of the core, with `priority_refuses_beside_items.py`, and by the simulator's oracle.

**Cause.** The question found the low input's step. The planner had not taken it, since the high input was uncertain, and that passed for proof that it could not fire.

**Fix.** The planner's rest [proves nothing](../unseen-is-not-absent.md#only-with-proof) while an end is about to become a reason.

**Test.** `SimulationTest.noRequestIsRefusedThatHadAStep`, and the script.
