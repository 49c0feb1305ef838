# At some timings, steady rivals starve a step (open)

**Found by** a model fixer who ran `StarvationTest` on seeds 1 to 3,999 instead of the usual 150, to check [shortcuts](far-bystander-slows-near-steps.md). It has been seen only in the simulator.

**How it shows.** With no faults, one patient writer waits for 5 s or more, in some runs until the end, while its rivals are served. Twelve seeds fail. Ten of them
fail also without shortcuts and precedence: 833, 1734, 2026, 2050, 2102, 2358, 3475, 3511, 3554 and 3664. Seeds 1785 and 2105 fail only with those changes, and 3249 only without.

**Causes.** In 1785 and 2105, a mirror's lane that a child keeps serving is never empty, so it looks old to the root. A gathering for it ends at once as a success, which
lifts its pause, and so it has every attempt. In 2050 many of the root's rounds fall short, in races with its child. The others were not traced.

**Failed attempt.** Lifting the pause only if the gathering fragment itself used the end. That cured 833, 1785, 2105 and 3554, but 399, 1384 and 2738 failed instead,
so it was left out. Renewing a mirror lane's age when a child serves it was not tried.

**Test.** `StarvationTest.aStepThatNeedsSeveralBusyEndsIsServedAtEveryTiming`, expected to fail.
