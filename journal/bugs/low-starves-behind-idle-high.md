# A low input starved though the high one had nothing

**Found by** an independent model tester of steps across cuts (`faults/progress/low_starves_behind_idle_high.py`).

**How it showed.** A port fed the high input through a filter, and a distant reader with all other items. While those flowed, low puts timed out.

**Cause.** An end was uncertain while any round used it, and pipelined rounds always did.

**Fix.** A put port can be a reason for the coordinator whose rounds use it. The step reads the puts that those rounds leave, follows them, and is void if one falls short.
Take ports and buffers stay uncertain while in use, so that a `lossy` loses no more than before.

**Test.** `DistanceTest.aLowInputFlowsWhileThePortThatCouldFeedTheHighOneIsBusy`.
