# A lost shortcut blocked a step for ever

**Found by** the simulator, in 1 of 5,000 seeds, once [introductions](new-leader-passes-older-writers.md) had shifted its timing.

**How it showed.** In a region whose shards form a ring, two puts waited after a cut had healed, though their step was enabled.

**Cause.** A coordinator that hears of a request by a shortcut leaves the step to its child, and blocks all the step's ends until there is news of one. When the shortcut's link was lost, its mirror was dropped
without taking that back. The other ends stayed blocked until their own ports changed.

**Fix.** Whenever the pieces are chosen anew, those that were in the view take back what they left, also if they are gone.

**Test.** `RingTest.aStepLeftToAChildIsTakenBackWhenItsShortcutIsLost` fails without the fix.

**Area:** progress
