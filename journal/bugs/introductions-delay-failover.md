# Introductions pushed a failover past 2 s

**Since then:** A younger request still goes first if the election leaves no round trip, which is a [known issue](../../README.md#known-issues).

**Found by** an independent model tester of the fixes for order (`faults/progress/introductions_delay_failover.py`). [Introductions](new-leader-passes-older-writers.md) caused it, and no release has it.

**How it showed.** At round trips of 200 to 260 ms, 4 of 11 failovers after a pause took 2.01 to 2.40 s, for a step within one shard.

**Cause.** Up to 700 ms of introductions came on top of the election, however long that had taken.

**Fix.** Raft tells the new engine when the old leader was last heard, and introductions end 1.2 s after that. A shard that had no leader for over 3 s is past the bound anyway, and takes its 700 ms.
A shorter fixed limit was rejected: an election can take nearly all of the 2 s, and a quick one should still keep the order.

**Tests.** `OrderTest.aNewLeaderHasOnlyTheTimeThatItsElectionHasLeft` fails without the fix. `whichIsEnoughToHearOfAnOlderWriter` guards the order.

**Cost, and left open then.** After a slow election a younger request may pass an older one on another shard, as in 0.2.0: `OrderTest.evenIfTheElectionWasSlow`. The bound of 2 s was held to matter more.
