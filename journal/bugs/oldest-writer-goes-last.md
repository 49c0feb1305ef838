# The oldest writer went last when the deciding server died

**Found by** an independent model tester of steps across cuts (`faults/progress/oldest_writer_goes_last.py`).

**How it showed.** Eight writers waited. The merger's server was killed in the first one's step, and they were served as 2 to 8, then 1.

**Cause.** A lane that a round held was offered to the new parent without its age, and got its place back only at its own shard.

**Fix.** A lane that is given back reports its age again.

That exposed an older fault. A relay sent a port's lanes oldest first, so a lane that had run out could follow its backdated successor with the same id,
and erase its items. The coordinator then threw, and gave up its term. Lanes that have run out now go first. `EveryMomentTest` fails without that.

**Test.** `DistanceTest.theOldestWriterStaysFirstIfItsCoordinatorFallsInItsStep`.
