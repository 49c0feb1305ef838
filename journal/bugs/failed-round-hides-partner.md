# A put was refused while a failed round still held its partner

**Area:** delayed_or_refused

A guard matched two puts on different shards, and their round fell short at the reader. The near writer's shard let go first. The far port then showed only the put behind the partner, which did not suit, so the near put was refused for its timeout.
A verdict allowed for a port's hidden items only if it showed none. One of 650 seeds of `sim/seeds racks` with a guard across a cut found it.

A source that a failed round holds is now supposed to have any item. `TrueRefusalsTest.aPutWaitsForThePartnerThatAFailedRoundStillHolds` has the case.
