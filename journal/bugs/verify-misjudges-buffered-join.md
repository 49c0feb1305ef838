# `verify` rejected true histories of a `join`

**Found by** `sim/seeds mixed`, in 3 of its first 7,000 seeds. The checker said that a put could not fire, though the semantics allowed it.

**Cause.** `Fates` prunes the search by how each group was taken, and counted that as certain. But a group can leave for a buffer long before its take, and a `prioritymerger` can bring one item twice.

**Fix.** With such a channel the fates are only a first guess, and the search goes on without them.

**Test.** `SimulationTest` replays the three seeds.

**Area:** operations
