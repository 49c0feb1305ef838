# A forced undeploy did not count the items on their way

**Found by** the model developer who made [`--force` end a connector that cannot drain](undeploy-refused-after-recover.md).

**How it showed.** With the reading half of a buffer lost or deaf, `undeploy --force` dropped acknowledged items and reported none.

**Cause.** It counted each buffer at its reading end, which is right only once the connector has drained. Steps that were decided, but not yet applied at a part, were missed too.

**Fix.** If the connector does not drain, `Remains` counts both ends of each buffer as they would be after the decided steps. Items have numbers, so one that both halves have counts once.

**Cost.** Three more calls to each shard, after the 10 s that such an undeploy has waited. Since those items now count, the kept values of takes go with them, as with any other.

**Tests.** `ConclusionTest.everyDroppedItemIsCountedOnce`, at every moment of a step, and the two forced cases of `ChangeUnderFaultsTest`.

**Area:** operations
