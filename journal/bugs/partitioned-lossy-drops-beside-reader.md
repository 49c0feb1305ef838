# A partitioned `lossy` drops items while a reader waits

A model that tested 0.6.0 found it, with `partitioned_lossy_drops_beside_reader`. An unnamed reader lost 35 of 40 items, and a worker 31. The manual called it a proven limit.

**Cause.** Such readers moved timed takes from partition to partition. Even with a take at each, there was a gap whenever one ended.

**Fix.** [Standing takes](../standing-takes.md).

**Test.** `test_standing.py`, in the conformance suite.

**Cost.** A single take without a name is rejected at such a port. A worker there may hold more jobs than it has handlers.
