# A handover had requests refused beside their partners

**Found by** the simulator's oracle for refusals, in 5 of 1,000 seeds, and by an independent model tester of the core, with `far_handover_refuses_beside_room.py`. A take was refused beside a far `variable` that had a value, and a put before a `lossy`.

**Cause.** A shard's new leader drops out of the tree for a moment, and its ends are then blocked by its predecessor's rounds. Both counted as absent. A lower fragment also refused before the root had asked for its port, with or without a handover.

**Fix.** [Such ends are unknown, and the root judges](../unseen-is-not-absent.md).

**Tests.** `TrueRefusalsTest.norWhileAShardBetweenThemHasANewLeader` and `SimulationTest.noRequestIsRefusedThatHadAStep`.
