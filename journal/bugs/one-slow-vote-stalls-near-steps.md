# One slow vote stalled a shard's own steps again and again

**Found by** an independent model tester of [the fix for far steps](far-step-starves-behind-near-ones.md) (`faults/progress/one_slow_vote_stalls_near_steps.py`).

**How it showed.** A rarely used writer made one put while the disks were slow. From then on, near puts waited about 5 s at times.

**Cause.** A starved step's ends were withheld from others for six votes of the region's slowest fragment, whether or not the step touched it. An idle fragment is never timed again.

**Fix.** They are withheld for as long as the step's own fragments take.

**What is left.** A claim still goes by the slowest fragment below it.

**Test.** The script, and `NearStepsTest.aStarvedStepWithholdsItsEndsNoLongerForAFarFragmentThatItLacks`, in which a near put waits 5.6 s without the fix.
