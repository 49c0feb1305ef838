# A put that needed two partners starved

**Found by** an independent model tester of the journal's admissions (`faults/progress/two_partner_put_starves.py`). [Its slow form](near-step-starves-behind-far-ones.md) was known.

**How it showed.** On one shard, with no fault, a put into two `fifo1`s was refused after 30 s in which 229 younger puts completed. Across shards it took readers that come every 6 s.

**Cause.** `Waits` left out regions on one shard, and no wait was longer than the patience. The new test showed a third cause. A wait looks out for the rarest partner, and chose that afresh in each pass.
Of two with the same period, the one that had just come back always looked less rare, so neither was ever kept.

**Fix.** [Patience applies everywhere](../patience.md), which also has the failed attempts. Partners that come seconds apart need a longer `--patience`. A wait changes its rarest partner only for one that is half as rare again.

**Test.** `TwoPartnersTest`, and `NearStepsTest.roomThatTakesSecondsToComeBackTakesAsMuchPatience`.
